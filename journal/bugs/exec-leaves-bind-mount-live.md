# `zenith exec` left the bind mounts of the mount that it covers

## Found

A model found it while testing `zenith exec`.

## Symptom

With `--at /sw` on a host that binds `/sw/app` at `/opt/app`, the job read the host's live tree there.

## Cause

`MountRevisions` pins the mounts of one device, and the host's mount is another one.

## Fix

`AdoptCoveredBindMounts` first turns them into mounts of the job's device. As with `zenith run`, a user namespace cannot replace the bind
mount of a live subdirectory, so that job is refused with the remedy.

## Tests

The two tests of the covered mount in `tests/test_exec.py`.
