# What `zenith expire` may conclude about an entry's age

## Problem

Six reviews found six histories in which `expire` removed a newer entry and kept an older one. Each fix added a rule for comparing two retained trees with expired
revisions between them. The last two were an expired rollback, and an expired publish of an identical tree. No comparison can show the second.

## Options

| Option | Result |
|---|---|
| Give an entry that appears across a gap an unknown lower bound | Not built. It fixes the rollback, and leaves the identical publish. |
| Keep the operations of expired revisions in the index | Not built. It would answer more often, but grows without bound beside one permanent tag, runs under the commit lock, and does not help with what has expired already. |
| End an entry's search at the first gap | Chosen. It deletes the comparison across gaps, and a tagged history now behaves like an untagged one. |

The chosen rule would refuse for a week after each takeover, because a recovery skips revision numbers, and a gap in the numbers counted as expired revisions
whenever `gc` had run since. But `gc` spares an old revision only for a tag. So a gap after a revision that never had a tag is no expiry.

Ages are revision numbers throughout. `--older-than` becomes the last revision that is old enough by the origin's run time, through the function that `gc` uses.

## Cost

Releases that are published less often than `gc --keep`, and tagged, need `--sort-by name` or `mtime`. Untagged ones did before.
