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

The publisher looks up each absolute path on its own machine. One without a mount cannot know the workers' mount point, and checks nothing.

## Tests

The three tests of mount points in `tests/test_publish_mounts.py`.
