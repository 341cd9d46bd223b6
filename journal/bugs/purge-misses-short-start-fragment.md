# A purge missed a short fragment in a start pack

## Found

A model found it.

## Symptom

After the file had expired, `purge --content` exited with 0, and every server kept a token that lay in the first 552 bytes of a chunk.

## Cause

A start pack holds the intersection of a traced page with a chunk. That can be too short for an aligned window of 1 KiB, or hold only uniform ones.

## Fix

The client cuts the file with each chunk size from 4 KiB to 512 KiB, and adds a window of 16 to 256 bytes for each first or last page of a chunk that has none.
This also finds the fragments of existing packs. The publisher now rounds the chunk size down to a power of two, so that the list of sizes is complete. Two
options were rejected on paper. Windows on both sides of every page boundary would be short everywhere, and match most packs. Longer fragments would change the
start packs, and leave the existing ones.

## Cost

A large file has more window lengths, so the scan now derives all of them from one array of prefix hashes. With a `--block-size` that is no power of two, the
next publish stores its large files again, and such fragments in earlier packs are found only at zero runs and segment ends. A fragment of under 16 bytes has no
window.

Together with the windows of 512 bytes, the origin's CPU time for a dry run over 568 MB of files rose from 2.0 s to 3.9 s for a file of 3 kB, and from 3.2 s to
9.0 s for one of 5 MB, in two alternating runs on a loaded machine. With `/usr/bin/git` as the content, neither version matched a pack.

## Tests

`test_short_start_fragment_of_an_expired_file_is_purged`, and `ContentScannerTest.FindsTheFirstAndLastPageOfEachChunkOfEachSize`.

## Fragments of under 16 bytes

A token of 12 bytes at the start of a chunk and the end of a traced page survived a purge. The publisher now puts the whole chunk into the start pack if a part would be
that short, which costs at most one chunk for such a page. `test_start_pack_has_no_fragment_that_is_too_short_to_be_purged` shows it.

Existing start packs, and the literals of a delta, can still hold such a piece. Once their revisions have expired, nothing records which bytes of a pack were whose, and a few
bytes of a common file format occur in most packs. A search for them would withdraw unrelated packs, so only `gc` removes those pieces.
