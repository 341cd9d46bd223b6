# Z93: A lost, unconfirmed purge gives a running mount `EIO`

## Found

A model found it in the third promise check (journal/third-promise-check.md). A script later reproduced it.

## Symptom

A `--tag` mount or a job that has started on a tree of an unconfirmed purge gets `EIO` for uncached files once the origin has lost that purge. A purge also
blocks publishes for most of its time.

## Cause

The rewritten tree of a confirmed revision names packs that only the lost purge had. A running mount keeps its root.
The origin rewrites all retained revisions under the commit lock.

## Fix

None; it is open. Starting the job or mount again ends it. A fix could look the path up in the root that the adopted manifest gives that revision,
when no source has a pack.

## Failed attempts

A build gave an unconfirmed purge's manifest to replicas only, so that no mount could start on its trees at the origin. A running mount then got
`EIO` for another file of the purged pack, without any loss: the origin had deleted that pack, and only the withheld manifest named the new one.
Deferring the deletion too would keep the secret downloadable while the replicas are down, and a mirror would still pass the manifest on.

The lookup by path was not built. A read knows only its entry, and the rewritten catalogs are lost as well as the packs.

## Cost

None.

## Tests

Expected to fail: `test_tag_mount_reads_on_after_the_origin_has_lost_a_purge`
in tests/known_bugs/test_server_bugs.py.

A publish no longer waits for a purge, which `APublishIsCommittedWhileThePacksAreRewritten` shows.
