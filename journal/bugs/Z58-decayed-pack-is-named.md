# Z58: A change relies on a pack that decayed without a write

## Found

A model found it in a review of the caveats (journal/caveat-review.md). It had no script.

## Symptom

A pack changes on the medium while its inode does not. A later change names it, and is confirmed.

## Cause

Servers hash a pack when they store or send it, in the weekly scrub, and when its inode changes.

## Fix

Partly fixed, with Z6: on the origin and on each replica, a commit hashes every pack that its new catalogs name, unless the server has hashed it
within a day and since its start.

Before it takes the commit lock, the origin also hashes the stored catalogs and packs that a change publishes, or that differ from what its path or
tag named before. The commit then repairs a corrupt one from a replica, or is refused.

Open: that search ends after 10 s and skips what was hashed within a day. [Replicas run it too](replica-confirms-decayed-pack.md). No verification can exclude decay altogether,
since a pack can decay right after it.

## Failed attempts

Reading all that a change names was rejected without a trial: a new tag names the whole tree.

## Cost

See Z6. A change that names much stored content takes up to 10 s longer, as does each new tag of a large tree. Other commits do not wait for it.

## Tests

The tests of Z6, and `test_server_repairs_a_decayed_pack_before_it_gives_it_a_new_name` in tests/test_damaged_content.py.
