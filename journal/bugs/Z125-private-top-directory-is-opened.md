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

A review added POSIX ACLs. The group bits of `st_mode` are the ACL's mask, so a file for one named group was opened to its owning group, and
an entry that denied a user or group was dropped without a refusal. The group now gets its effective permissions, and a denial of reading
makes the entry private.

NFSv4 ACLs followed, from an NFS mount, GNU tar's attribute and bsdtar's record. The group and others keep what the ordered entries grant them,
and any denial of reading to a named principal leaves only the owner's bits, because the publisher cannot know that principal's groups. The
mount was a FUSE mock, not an NFS client. ACLs in vendors' formats stay unevaluated: each has its own encoding, and refusing every entry that
has one would refuse all files of such a file system.

## Failed attempts

The first fix allowed an overlay from a top directory of mode 0700, as the usual hotfix. A review removed that exception: no published mode
changes, but the files of a directory that is really private become readable. These were only considered:

- Keeping the mode silently makes every release from `mktemp -d` unreadable.
- Widening only 0700 keeps the guess, and opens a directory that is really private.
- Intersecting the mode with every entry of an ACL lets `user:a:rw-` silently remove everybody's permission to execute a program.

## Cost

A publish from `mktemp -d` needs `--readable-top` or a `chmod`. With `--keep-modes` it keeps 0700 and warns, and replaces a readable directory
only with `--force`. Reading ACLs takes one more system call for each file and directory.

## Tests

`tests/test_publish_modes.py` and `tests/test_publish_acls.py`.
