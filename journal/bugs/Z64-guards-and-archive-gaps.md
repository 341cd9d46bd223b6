# Z64: The guards miss some removals, and archives lose a stream or global records

## Found

Models, in journal/caveat-review.md, publish-guards.md and assumption-review.md. The tests below reproduced all but the distant link.

## Symptom

`rm sw/$UNSET` passed if most subdirectories had standard names. A second lzma stream and global pax records were ignored. A distant link
can be left dangling.

## Cause

A majority of standard names made a directory one release. libarchive stops after one lzma stream, and skips global headers. The search for
links is bounded.

## Fix

A trailing slash is accepted only if every subdirectory has a standard name, and one holds software. `rm app/v1/$UNSET` remains the same
command as a tab-completed `rm app/v1/`. Data after an lzma stream is an error. Global owners and times apply, and a global name or size is
an error.

The search for distant links read only 256 directories of each level, and ran only for a removed written path. It now reads a million entries,
also after a transaction or a replacement has removed an entry. It runs in the publisher, outside the origin's commit lock.

A copy or rollback did not look into a release, since its cost must not grow with one. It now compares up to 256 differing entries, which is exact
for a hotfix. Beyond that, the names of the release and of the symlinks to it in the directories above count as removed, and the search skips the release.

Beyond the million entries, the publisher asks [an index at the origin](../link-index.md), whose entry has the other designs. It misses a link that enters
the changed path only through another distant link.

## Cost

A release with a subdirectory of another name must be removed without the trailing slash. A removal downloads the catalogs of up to a million
entries. In a tree of 1.26 million empty files and directories, a dry run of `rm` over loopback took 0.32 to 0.37 s and 295 MB, instead of 0.15 s
and 129 MB. A rollback of a large difference now pays for that search too. Beside 1.1 million entries, which were copies of one directory and so had few
catalogs, its dry run took 31 to 32 ms and 17 requests, instead of 14 to 18 ms and 14.

## Tests

`test_link_behind_many_directories_is_protected` in `tests/test_link_guard.py`;
`test_package_beside_standard_directories_is_not_taken_for_a_release` in `tests/test_publish_guards.py`;
`test_second_lzma_stream_is_not_dropped` and `test_global_pax_header_applies_to_members_without_own_records` in `tests/test_publish_tar.py`.
`test_rollback_or_copy_without_the_target_of_a_distant_link_is_refused` in `tests/test_link_guard.py`.
`test_link_beyond_a_million_entries_is_protected` in the same file.
`test_link_through_another_distant_link_is_protected` in `tests/known_bugs/test_publish_bugs.py` shows the missed case.
