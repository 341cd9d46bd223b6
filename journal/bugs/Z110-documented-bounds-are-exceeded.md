# Z110: A mount exceeds its documented memory and waste, and `du` counts holes

## Found

A model found it by comparing the manual with the measurements in [targets.md](../targets.md) and
[tool-compatibility.md](../tool-compatibility.md). It has no script, and nothing was measured again.

## Symptom

1. A job of 190,000 files took a mount to 323 to 367 MB, where docs/workers.md says about 300.
2. With a misleading history, 2 of 20 runs exceeded the bound on waste, by up to 5%. Behind Squid at a cold site, it does not hold.
3. `du` counts the holes of a sparse file with over 64 extents.

## Cause

1. The paths of traces have no compact form. Traces took 75 of the heap's 190 MB.
2. Checkpoints only sample what a job has used, and Squid delivers whole packs.
3. Such a file's extents are in separate pages, which `CountAllocatedSectors` does not fetch.

## Fix

[The waste behind a Zenith proxy](Z110-chance-hits-earn-waste.md) is fixed. The README lists what is open.
Later runs took up to 490 MB of memory.

Behind another cache, the budget now pays for whole packs, and a read of any block confirms its pack. The 256 MiB that a worker pulled across the
WAN ahead of its job are only hinted, so there the first job of a cold site is as far ahead as its budget allows. That job was not timed.

## Failed attempts

These predate the report:

1. [Smaller caches](../cold-start-cpu.md) gave 305 MB instead of 365, and made jobs up to a quarter slower.
2. [`miss_weight = 0.5`](../checkpoints.md#review-of-the-bound-on-waste) kept 14 runs within the bound, but a job in a shuffled order then missed 28%
   of its files, above its test's limit of 25%.
3. None was built. Fetching the pages adds a round trip to the lookup of every large library, and storing the count changes the catalog format.

## Cost

None.

## Tests

[A later change](../mount-bounds.md#a-job-of-190000-files) fixed 1 for a job with a known trace. `test_a_wrong_trace_wastes_a_bounded_amount_of_whole_packs` guards 2; before the fix, its
job needed 1 KB and fetched 157 MB.

`test_holes_of_a_file_with_many_extents_are_not_counted` in tests/known_bugs/test_mount_bugs.py shows the sparse file.
