# A publish got the daemon of an idle mount killed

**Found by** a model, with a load of walks and publishes. 0.5.0 has it.

**How it showed.** A mount with 128 MiB had walked a release of 120,000 files. When a publish replaced it, the heap grew from 17 to 108 MiB, and the kernel killed the daemon.

**Cause.** The renewal of cached catalogs compared the trees level by level, and held all decoded catalogs of a level outside the memory budget.

**Fix.** It walks depth-first, to a depth of 256 directories, like the renewal of cached files. The peak was then 24 MiB.

**Test.** `test_replacement_of_a_release_whose_decoded_catalogs_exceed_the_limit`.
