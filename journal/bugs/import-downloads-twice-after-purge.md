# After any purge, `import-cvmfs` downloaded large files twice

**Found.** By a model that reviewed [the import's check for purged content](import-republishes-purged-file.md). No release had it.

**Symptom.** Files of 300, 100 and 100 MiB in 64 chunks took 102 requests, and 64 with 0.5.0.

**Cause.** The check reads a whole file before the publisher does, and the cache of 224 MiB had evicted its first chunks by then.

**Fix.** The check copies a chunked file of over 16 MiB to an unnamed file in `$TMPDIR`, from which the publisher reads, and requests 16 MiB ahead. Without space there, the chunks are
downloaded again. The same files now take 64 requests. Over loopback, on a loaded machine, that was no faster: 6.3 s against 5.4 s, and 3.1 s with 0.5.0, in one run each.

**Test.** `test_large_file_is_downloaded_once_after_a_purge`.
