# Z123: Concurrent mount commands stack

## Found

A model, by starting eight commands at once.

## Symptom

Several commands exited with 0, each with its own mount on one directory. One with `--tag` could succeed while another's tree was visible.

## Cause

Nothing excluded another command between the check of the mount point and `mount(2)`.

## Fix

`LockMountPoint` binds an abstract socket, named after the mount namespace and the path, from the check until the mount exists. Every other
command then fails with "already mounted". A waiter learns the holder's user from `SO_PEERCRED`, and ignores another ordinary user's lock after
5 s, so that nobody can block root's mount. For that case, and for other network namespaces, a command that finds a stack after mounting
detaches the top mount and fails.

## Failed attempts

None was built. Rejected:

- A lock file in the cache or in `/run`. Commands differ in their caches and users.
- `flock` on the mount point. It names another inode once something is mounted, and a dead mount cannot be opened.
- `flock` on its parent. Any user could hold it forever.

## Cost

Commands that do not share the lock can all fail.

## Tests

`tests/test_concurrent_mounts.py`. No test reaches the check after mounting.
