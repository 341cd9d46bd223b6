# A SquashFS export gives a file the content of another

**Found.** By a model that tested the connectors.

**Symptom.** Among files that share whole blocks or tails, one got the bytes and size of another. The export exited with 0.

**Cause.** The duplicate detection of `mksquashfs -tar` confuses such files when it packs tails, and nothing read the image back.

**Fix.** Zenith [writes the image itself](../exports.md), and shares content only between files with one hash and size. Before the image gets its name, it
is synced, dropped from the page cache and read from its superblock on. Every name, attribute and content hash must be the published one.

A review of the encoder against the format found no fault. `--verify` accepted two separate files that had been hard-linked, and now names one.

**Tests.** `ImageSinkTest`, and `test_verification_finds_separate_files_that_were_linked`.

**Cost.** The image is read and decompressed once more, on all cores, and each entry takes more memory meanwhile. An image of 27,164 entries and 41 MB
took 0.86 to 1.35 s, against 0.71 to 1.30 s without the comparison (three alternating runs, at a load of 47 on 32 cores).
