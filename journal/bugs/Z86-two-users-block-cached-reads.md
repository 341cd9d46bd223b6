# Z86: In an outage, two users block everybody's cached reads

## Found

A model found it with `two_users_block_cached_reads` and `live_read_waits_like_pinned_job` (mount).

## Symptom

While two users' read-ahead waited for the network, a third user's read of a cached file waited too. A read of the live tree can also wait
as long as a pinned job's.

## Cause

Each user could hold over half of the kernel's background requests, whatever the others held. In the second case, a file that was last
looked up by a job counts as pinned.

## Fix

A user's limit is half of the background requests that the other users leave. The second case is open, and no fix for it was built.

## Failed attempts

None.

## Cost

Users who read at the same time get less read-ahead each.

## Tests

`test_read_ahead_of_two_users_in_an_outage_delays_no_third` fails without the fix. The first script passes.
