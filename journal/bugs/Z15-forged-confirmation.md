# Z15: a forged reply confirms a publish that the origin never received

## Found

A model, while testing the promise that any reply may be forged.

## Symptom

A relay answered the commit itself. `zenith publish` exited with 0, and the origin had nothing. In 0.4.0 two routes remained: a first
publish trusted any repository that listed its key, and a relay could rewrite a replica's status and its checksum.

## Cause

Responses had only a checksum, and a publisher had no key to verify anything with.

## Fix

The origin signs the hash of each request and the checksum of its response. `OriginAuthenticator` verifies the session's manifest against
`--trust`, or against the key list that it recorded for that URL and publisher key, and yields the keys that may sign. Without either, it uses the
`root.pub` beside `--key`, or `--key` itself if that is a root key, and otherwise refuses. The record precedes that file, so a command that worked
with a record still does, even beside the `root.pub` of another repository. An unsigned response is always refused.

A replica signs the hashes of the request's nonce and of its status with `replica.key`. The nonce is hashed because any client may choose it, and
could otherwise have a prefix of the body signed. `ReplicaAuthenticator` requires that signature if `state/signed-statuses` exists. `zenith init`
creates it, and an older repository gets it once all replicas have signed. An origin with `replica.pub` on an empty or restored directory
creates it at once, since only forgeable statuses could tell it that the upgrade was unfinished.

## Failed attempts

0.4.0 left both routes open, on a wrong guess that no compatible default exists. A build that refused a command with neither `--trust` nor a record also refused the first publish to
a genuine origin, so it would stop every existing publisher once, and each stateless one until it is changed. No rule can separate the two: the
publisher has only its own private key and a URL, and anybody can create a repository that lists the public key.

The same holds for a replica at an `http` URL. It is configured with public data alone, and may return with an empty disk. A forger can therefore
run the unchanged program and discard its directory. The origin could only refuse such URLs, which the manual of 0.3.0 uses. Both arguments
overlooked that `zenith init` writes its keys into one directory, where a default can find them.

These designs were rejected without a build:

- Requiring signatures whenever `--key` is the root key. Key commands must work against a 0.3.0 origin, and the rolling upgrade test
  uses them so. A publish instead writes the root key's record too.
- One record for each URL. It would refuse every repository that is created again with new keys.
- A worker's trust record. It refuses a restored origin until that has a higher revision, also the command that repeats a lost key change.
- Signed statuses, with a key that each replica generates. A replica that has lost its disk has a new key, and nothing that a forger lacks.
  Only a key that the operator configures can help, as with an `https` URL.
- An HMAC with a shared secret. A key pair reuses `zenith key generate`, the key files and the publisher's detector of private keys, and the origin
  needs no further secret.
- A secret derived from the signing key, which an origin could not forget to restore. Every rotation would then need new files on the replicas.
- Reporting unsigned replicas as the origin's `problem`. Released replicas take that for an origin that is not ready, and would not catch up
  from it. It is a new member, `warning`.
- Signing the replica's URL. A replica behind NAT or a reverse proxy does not know it, and a forger controls the `Host` header.

## Cost

One signature for each request, and a download of the key list when it has changed. A replaced repository that keeps a publisher key needs
`--trust` once. An origin that is downgraded to 0.3.0 needs `--allow-unverified-origin`.

A new repository needs one more file on the origin and on each confirming replica. Each status costs one signature.

These remain:

- A repository of 0.4.0 is exposed until it has the key. So is an origin that has lost both its directory and `replica.pub`, or whose block device
  is rolled back to before the upgrade, until all replicas sign again. Each reports a warning.
- A forger can lead a replica's URL to a mirror that was given the key. That mirror really stores the revision, but a recovery would not ask it.
- Replicas do not verify each other's statuses, and a replica's `gc` report stays unsigned. Neither confirms a publish.

## Tests

tests/test_origin_signatures.py and tests/test_replica_signatures.py, which includes a rolling upgrade from 0.4.0.

Expected to fail: the tests marked Z15 in tests/known_bugs/test_replication_bugs.py.
