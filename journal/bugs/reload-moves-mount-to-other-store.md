# A reload moves a mount to another store

## Found

A model, testing the connectors, with `reload_moves_mount_to_other_store`.

## Symptom

After a symlink in the URL had changed, a reload gave running jobs `EIO`.

## Cause

Each execution resolved the URL again.

## Fix

The handover has the named and the resolved directory. A reload to another URL is refused if that is a store with another ID. A supervisor of 0.5.0
passes neither, so its reload is refused if the resolved URL differs.

## Tests

`test_running_mount_keeps_its_store`.

## Cost

A reload can no longer move a mount from replicas to a store.
