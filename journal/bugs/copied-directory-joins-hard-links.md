# `zenith cp` gives separate files one inode number

**Found.** By two models, which tested the client and ingestion.

**Symptom.** A copy joined the hard links of its source, with too low a link count. The copies of two releases' libraries became one file for the loader.

**Cause.** A link names its anchor by a distance. If the anchor lies above the copied directory, that distance names another directory, or the same one again.

**Fix.** The origin detaches such links from the copy. The names that one file has within the copy stay linked. A name of the link that depends on its own path
would have spared the search, but 0.5.0 compares the stored IDs.

**Tests.** `test_copies_share_no_file_with_anything_outside_them`.

**Cost.** In format version 2, the origin reads each distinct catalog of the source under its commit lock. No catalog says whether a link is below it.
A `cp` of 240,000 files on a restarted origin took 0.15 to 0.18 s, against 0.07 to 0.08 s before (three alternating runs, at a load of 47 on 32 cores).
