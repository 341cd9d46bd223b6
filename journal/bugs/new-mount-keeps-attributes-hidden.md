# A new mount hid attributes while a container held the old one

## Found

A model, while testing the client.

## Symptom

After `upgrade-format`, an unmount and a new mount, `getxattr` still gave `EOPNOTSUPP`. So it did after `reload --set no-xattrs=false`, which exited
with 0.

## Cause

The new mount reused the old connection, in which the kernel had stopped asking for attributes.

## Fix

The shared state records that a daemon has served format version 1, or has `--no-xattrs`. In the first case, it is not reused once the repository has
version 2. In the second, a reload cannot remove that option. A mount that had its format upgraded under 0.5.0 has no such record.

## Other options

Recording the kernel's actual question would allow more reuse, but the outcome of a reload would depend on what programs had happened to call.

## Tests

`test_new_mount_serves_attributes_while_a_container_holds_the_old_one` and `test_reload_cannot_turn_attributes_on` in tests/test_format_upgrade.py.
