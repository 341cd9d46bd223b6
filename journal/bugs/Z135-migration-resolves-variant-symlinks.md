# Z135: A publish from CernVM-FS resolves variant symlinks

## Found

A model, while evaluating Zenith as a grid's operator.

## Symptom

A mount with `ARCH=aarch64` got `x86_64/bin`. Publishing the unchanged source again also reverted a link that had been repaired.

## Cause

The CernVM-FS client expands variables in `readlink`. So does a Zenith mount with `--variant`.

## Fix

The client's source (`magic_xattr.cc` and `cvmfs.cc`) offers the raw target as `user.rawlink` and `xfsroot.rawlink`. Linux denies the `user`
namespace to symlinks, so the publisher reads the second. A site can restrict that attribute to some groups. If it is unavailable in a FUSE
directory that has `user.fqrn`, the link is refused.

A Zenith mount has no such attribute, so a directory in one that expands variants is refused as a source.

## Failed attempts

None was built. The mount's source name `cvmfs2` is only a mount option, and so cannot identify the client.

## Cost

Two more system calls for each symlink and walk. A copy by `rsync` or `tar` has already lost the variables, which nothing can detect.

## Tests

`tests/test_publish_mounts.py`, with the FUSE mock `tests/cvmfs_mock.c`. The fix was not run against a real client.
