# Z132: A tag does not resolve offline after a prefetch

## Found

A model found it by stopping the origin after `zenith prefetch` of the whole tree.

## Symptom

`zenith run` started, but `zenith run --tag` failed for a tag of the same revision.

## Cause

A mount fetches the revision index only on demand, and the prefetch read only the tree.

## Fix

The prefetch makes the mount store all tags with their revision records, and record that manifest. Offline, a tag resolves in the newer of that
manifest and the one under which a job last used it, so later publishes do not undo the prefetch.

## Failed attempts

None was built. Fetching the index at each adoption would cover mounts without a prefetch too, but add requests by every worker to every publish.

## Cost

A prefetch reads the part of the index that the tags need. Without a prefetch, a tag that no job has used may still fail offline.

## Tests

`test_every_tag_resolves_offline_after_a_prefetch` in tests/test_tag_resolution.py.
