# Hard links, extended attributes and format version 2

## Problem

A library with two hard-linked names was loaded twice, so a counter in it returned 1 and 1 instead of 1 and 2. `rsync -aX` failed a transaction.
Workers are upgraded last, so an existing repository must not change its format unasked.

## Versions

The version is in the manifest's first line. A new key would be ignored by released readers, which would then adopt a revision and give `EIO` for
some directories. All four releases refuse the unknown first line, keep their revision, start jobs on it, and report the cause.

A catalog has version 2 only if it holds metadata. So the editors need not know the repository's version, equal trees keep equal catalogs across the
upgrade, and the origin checks one number in each uploaded catalog. Deltas against an earlier release needed no format change.

## Link identity

Catalogs hold no paths, so that a subtree can be reused anywhere. These were considered; only the last was built.

| Identity | Fault |
|---|---|
| A random number | An unchanged republish rewrites every catalog with a link. |
| Equal content and mtime, with a flag | Links two separate files of a reproducible build, and all copies of a release. |
| The first name's path in the repository | `zenith cp` links the copy to the original. |
| A hash of the first name's path from the lowest common directory, and the distance to that | Needs all names before the first is written. |

The publisher already walks each source once to check it, and collects the names there. That also leaves out the links into a package cache outside
the source, which most files of a conda prefix have.

`st_nlink` is [not corrected](bugs/link-count-outlasts-a-removed-name.md) when one name goes.

## One inode number, but separate inodes

A mount's node has one parent and name, and a switch invalidates the dentry by those. A node with several names needs a list in shared memory, and so a
new layout that no running mount could reload into. FUSE lets `st_ino` differ from the node ID, and the loader, `tar` and `du` compare only `st_ino`. So
each name keeps its node, and half of its key selects a shared 32-bit number. On a collision the whole group takes the next hash. The cost is what it
was: each name has its own page cache.

A first design shared the half of the key by which the table is hashed. It was dropped unbuilt: 65,000 names would share one bucket.

## Attributes without requests

The answer for `ls` below [was removed](bugs/ls-fails-on-fusemount.md).

The kernel caches no attribute of a FUSE file, and after one `ENOSYS` never asks again. From its source, it asks by itself for `security.capability` in
`execve` unless the mount is `nosuid`, which Zenith's are, and in every audited path lookup; and overlayfs asks its lower layers. The last two were
not measured. A mount of version 1 therefore still answers `ENOSYS`, and `--no-xattrs` does so for version 2. Answering `ENOSYS` until the tree has an
attribute was rejected: one `ls -l` would hide all later attributes from that mount.

`FUSE_POSIX_ACL` would let the kernel cache absent ACLs. But by the kernel's source, the permission check of every user but the owner then asks for the
ACL of each cold inode: 190,000 more requests for the main job. Other namespaces get `EOPNOTSUPP`, which `ls`
remembers for the device. That answer was tried for ACLs too, but fuse-overlayfs passes it to the kernel, which then refuses every user but the owner.
With `ENODATA`, `ls -l` sent a request for each entry. So a sender named `ls` gets `EOPNOTSUPP`, and any other `ENODATA`. A list of the programs that need
`ENODATA` was rejected: a missing name would cost access, and not only time.

No general rule was found. The size in the request looked like one, because `ls` asks only for the size, and a permission check for the value. It was
built and changed nothing: since Linux 6.2 the kernel asks for a page in both cases. The request for the SELinux label that `ls` sends first is no sign
either, because fuse-overlayfs passes that on too. So other listers keep one request per entry, which is a known issue.
