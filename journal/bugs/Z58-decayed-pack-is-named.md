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

Open: `cp`, `rollback` and `tag` name stored catalogs, whose packs are not read. No verification can exclude decay altogether, since a pack can decay
right after it.

## Failed attempts

Reading all that `cp`, `rollback` or `tag` names was rejected without a trial. Those commands promise a cost that does not grow with the subtree, a
tag names the whole tree, and they add no data that was not already confirmed.

## Cost

See Z6.

## Tests

The tests of Z6 cover the commit. `copy_names_decayed_pack` shows the open part.
