# A rolled-back origin without replicas reused revision numbers

## Found

A model, among the documented limits. It was reproduced on the real programs before the fix.

## Symptom

After the rollback of its directory, or the restore of a backup from before its first start, one number named two trees.

## Cause

The directory was the only record of the issued numbers.

## Fix

The origin also keeps its highest revision in `/dev/shm`, by repository and path, as a replica does with its epoch. A start that finds a lower head logs that, and skips the numbers.

Open: a reboot erases that record, and another machine or path has none. Such a state equals that after a power loss at the time of the snapshot, when the origin must continue.
A new container has no such record either, and a start with a first `--replica` does not read it.

## Tests

tests/test_origin_rollback.py.

## Cost

Each commit of such an origin replaces one symlink, which stays until a reboot.
