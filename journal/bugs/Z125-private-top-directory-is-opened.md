# Z125: A source's private top directory is published as world-readable

## Found

A model, while evaluating Zenith as a grid's operator.

## Symptom

A compiler whose top directory had mode 0750 was published with 0755 and no message. A user outside its group could read it on a mount.

## Cause

The filter assumed that a private top directory came from `mktemp -d`. Reading the other places that choose a mode showed three more cases:

- With `--keep-modes`, an overlay added the files of a private directory to a public one.
- An archive without a member for a private directory replaced it with one of mode 0755.
- After `--remove`, or in `rollback --path`, the origin created a formerly private parent with mode 0755.

## Fix

The top directory is checked like any entry, for directories, archives, images and `--add`. The overlay and the parent are refused, and the
directory without a member keeps its published mode and owner.

`--readable-top` asks for the old behaviour. Without it, the only way to open the root of an archive or image would be `--world-readable`,
which also opens `/etc/shadow`.

## Failed attempts

None was built. These were considered:

- Keeping the mode silently makes every release from `mktemp -d` unreadable.
- Widening only 0700 keeps the guess, and opens a directory that is really private.
- Refusing an overlay from a directory of mode 0700 breaks the usual hotfix, although no published mode changes. It stays allowed.

## Cost

A publish from `mktemp -d` needs `--readable-top` or a `chmod`. With `--keep-modes` it keeps 0700 and warns, and replaces a readable directory
only with `--force`.

## Tests

`tests/test_publish_modes.py`.
