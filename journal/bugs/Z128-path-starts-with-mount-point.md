# Z128: A path in the mount is taken for a path in the repository

## Found

A model, while evaluating Zenith as a grid's operator.

## Symptom

With the repository mounted at `/sw`, `publish --path /sw/app/v1` created `/sw/sw/app/v1`.

## Cause

`transaction` takes a local path and the other commands a repository path, and both may start with a slash.

## Fix

A written path with a leading slash is resolved locally. If it leads into a mount of a repository with the origin's name, also through a
symlink, the command is refused and names the path in the repository. It is accepted if the repository has an `/sw` and no `/app`, since only
the literal reading then fits. A path without the slash is never checked.

## Failed attempts

None was built. Translating the path would make one command write different paths on machines with and without a mount.

## Cost

The publisher looks up each absolute path on its own machine.

## Without a mount

A publisher without a mount cannot know the workers' mount point. It refuses an absolute path that creates a top directory and later names an existing one,
unless another absolute path of the command starts with an existing one. `/sw/new/v1` still passes, since it equals a real new `/sw`; only a mount point that the
repository records could tell them apart, and sites choose their own. `test_path_with_a_mount_point_of_other_machines_is_refused` in
tests/test_guards_of_all_commands.py covers it.

## Tests

The three tests of mount points in `tests/test_publish_mounts.py`.
