# A standby or an emptied origin demanded no review of a thief's revisions

## Found

A model, among the documented limits. It was reproduced on the real programs before the fix.

## Symptom

A second origin with a copy of the signing key took over from a lost one, committed a revision, and stopped. The genuine standby, or the origin on an empty directory, adopted that
revision, and `key rotate` signed it with the new key. Where a review was demanded, its rollback kept a forged format version or purge list, and nothing named them.

## Cause

Only an intact directory showed that a revision was not the origin's own.

## Fix

Without access to a server or its traffic, a thief can deliver a revision only through an epoch offer that makes the replicas follow its URL. A replica now records each such URL
in its record and its signed status, and no later offer under the same key removes one. A server that adopts a revision from a replica with a URL that is neither its own nor an
`--upstream` demands a review. A `--standby` without `--upstream` does not, since it cannot know the other server.

The review's message names a changed format version or purge list, for which the manual restores the saved manifest. A purge that the servers have applied has deleted packs, which only a
backup brings back.

Open: a thief who controls the replicas' upstream, its traffic or their disks. [Demanding a review after every adoption failed](../remaining-trust-in-servers.md).

## Tests

tests/test_stolen_key_takeover.py, and `ReportsEachFollowedOriginUntilAnotherKeyNamesOne`.

## Cost

After a genuine takeover, the first change of the signing key needs a review at a server that returns without `--standby` on an empty directory, and at one whose `--upstream` options
omit the other server's `--url`. The first version also demanded one from a standby without `--upstream`, which an ordinary pair of standbys would have met.

Such a server distrusts the other's manifest lifetime too. At first it silently restored its own earlier one, which could delay mounts beyond what the operator had set. Without
`--lifetime`, it now [takes the shorter one](forged-lifetime-survives-stolen-key-procedure.md#cost), and logs both: `test_takeover_with_a_review_keeps_the_shorter_lifetime_and_warns`.
