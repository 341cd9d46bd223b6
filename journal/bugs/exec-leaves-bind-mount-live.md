# `zenith exec` left the bind mounts of the mount that it covers

## Found

A model found it while testing `zenith exec`.

## Symptom

With `--at /sw` on a host that binds `/sw/app` at `/opt/app`, the job read the host's live tree there.

## Cause

`MountRevisions` pins the mounts of one device, and the host's mount is another one.

## Fix

`AdoptCoveredBindMounts` first turns them into mounts of the job's device. A user namespace cannot detach the bind mount of a live
subdirectory, so `HideMount` replaces its parent with a read-only copy that lacks it. If the user could create files in that parent, or it
belongs to autofs, the job is refused with the remedy.

Tried: a mount on top of the bind mount. After `zenith rm /app` and a new publish of `/app`, the kernel had detached it, and the job read
the live tree.

## Tests

The tests with `bind_mount` in their names in `tests/test_exec.py`.
