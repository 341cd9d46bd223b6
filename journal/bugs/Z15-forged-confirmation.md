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
creates it, and an older repository gets it once all replicas have signed. An origin on an empty directory, or
with `replica.pub` on a restored one, requires signatures too, since only forgeable statuses could tell it that the upgrade was unfinished. The first version did so only if it had
`replica.pub`, so losing that file with the disk disabled the check. A flag in the key list would not help: a forger replays a manifest from before it.

The first version also let a forger lead a replica's URL to a mirror that was given the key. The signed body now has the replica's name, and the
origin binds each URL to the first name that answers there. The bindings travel in the epoch offers, and a replica counts only once it has them, so
every recovery quorum includes them. `--url` is the operator's declaration that a new machine takes over a URL.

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
- Requiring the replica's URL in each signed status. A replica behind NAT, a DNS alias or a reverse proxy does not know it, and a forger controls the
  `Host` header. Each such deployment would confirm nothing until it had `--url`.
- Binding a URL to a random identifier in the replica's directory. A replica that has lost its disk would look like an impostor.
- The port that `--listen :0` has chosen. The fault runs' emptied replicas were refused, so the directory's path replaces it.
- Bindings on the origin's disk alone. They would be lost exactly when a recovery needs them.

## Cost

One signature for each request, and a download of the key list when it has changed. A replaced repository that keeps a publisher key needs
`--trust` once. An origin that is downgraded to 0.3.0 needs `--allow-unverified-origin`.

A new repository needs one more file on the origin and on each confirming replica. Each status costs one signature. A repository
without the key needs `--allow-unverified-replicas` for the start on an empty directory.

These remain:

- A repository of 0.4.0 is exposed until it has the key. So is an origin without `replica.pub` that is restored to a state from before the key.
  Each reports a warning. Their state equals that of a rolling upgrade, which must keep confirming: a build that refused it also refused the
  stored deployments of all four releases.
- A forger who leads a URL to another holder of the key from the origin's first contact with that URL binds it to that server. The origin
  sees exactly what it would see if that server were the replica, behind NAT. The intended replica is then refused with both names.
- Replicas do not verify each other's statuses, so a forger can make a starting replica serve an old manifest. Signatures would not remove that
  effect: the same forger can drop the traffic of a running replica, which must keep serving, and a mirror has no key. Clients are protected by what
  a status cannot forge: only the origin's signed offer makes a voter, and only its signed timestamp dates a manifest.
- A replica's `gc` report stays unsigned. It confirms no publish.

## Tests

tests/test_origin_signatures.py and tests/test_replica_signatures.py, which includes a rolling upgrade from 0.4.0.
