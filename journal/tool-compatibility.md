# 32-bit programs, sparse files and extended attributes

## Inode numbers

[inode-numbers.md](inode-numbers.md) supersedes this section.

A 32-bit program without large-file support got `EOVERFLOW` for every entry, because inode numbers were
64 bits of a hash.

| Option | Verdict |
|---|---|
| Truncate the hash | A million inodes would have about 116 equal pairs. The dynamic loader takes two libraries with one number for the same file. |
| Use the node ID | Unique, but reused as soon as the kernel drops an inode, while compilers remember the numbers of closed files. |
| A mount option | The default would still fail. |
| Truncate, and give the node ID to a node whose number is taken | Chosen. Numbers are unique among the inodes that the kernel holds, and nearly all are stable. The table's index hashes that number, so finding a collision costs no memory. |

Nodes from before a reload keep their 64-bit numbers, since a directory's must not change under `find`.

## Directory offsets

Inode numbers were not enough: glibc also refuses an offset of more than 31 bits, and the listing cookie
had 63. A pinned tree needs only the index. A live directory of up to 8,189 entries now has 13 bits of
index and 16 of version, of which a listing begun during a switch uses 6 for its nonce. The fill of the
kernel's last cache page is computed again at the end. Larger live directories keep the wide form, so a
listing also continues across a reload from 19ae344.

A static i386 program listed 0 of 3,003 entries before, and now lists and stats all, live and pinned.

## Holes

`cp` of a 256 MiB sparse file wrote 262,148 KiB, and now writes 4. It searches for holes only if
`st_blocks` is below the size, and then needs `SEEK_HOLE`. A file of more than 64 extents keeps them in
pages of their own. Fetching those for each `stat` would add a round trip to the lookup of every large
library, so such a file reports one sector less than its size, and `du` counts its holes.

## Extended attributes

`ENOSYS` for `LISTXATTR` reaches programs as `EOPNOTSUPP`, and `tar --xattrs` warned about each entry.
The kernel caches neither an empty list nor the result of `SEEK_HOLE`, so each of these calls now costs a
request. `GETXATTR`, which every `execve` sends, stays unimplemented, so opening, reading, listing and
`stat` still make none.
