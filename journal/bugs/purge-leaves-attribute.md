# A purge left a file's attributes on every server

## Found

A model found it.

## Symptom

A token in `user.xdg.origin.url` of a purged file stayed downloadable in the catalogs from before the purge.

## Cause

A purge retains the catalogs that it replaces, for running jobs, and servers deleted no catalog. Since format 2, a catalog can hold a secret.

## Fix

The origin finds each stored catalog in which the file has attributes, lists it like a pack, and retains a copy without them under its name in `replaced/`. That
copy has the same shard, so a worker or transaction that cannot load the original uses it. Servers also delete the unreachable catalogs with attributes that the
inventory omits. Deleting without a copy was rejected, because a running job would lose the catalog's whole subtree.

## Cost

A purge in format 2 reads the first bytes of every object, and decodes the catalogs of version 2. After the purge of a file with attributes, a running job on a
worker of 0.5.0 gets `EIO` below that catalog unless it is cached.

## Tests

tests/test_purge_attributes.py.
