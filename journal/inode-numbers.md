# Inode numbers that are never reused

This supersedes the choice in [tool-compatibility.md](tool-compatibility.md#inode-numbers).

## Problem

`st_ino` was a 32-bit hash, and a collision was resolved only against the inodes that the kernel held. `tar`, `du` and compilers remember the numbers of
closed files, and n files have n²/2³³ equal pairs. Three things are wanted: no two files with one number, one number for a file however often the
kernel drops it, and 32 bits for programs without large-file support. With bounded memory, no design has all three for good.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| 64 bits of the key for all files | Every 32-bit program without large-file support gets `EOVERFLOW`. |
| A counter | Unique for four billion lookups, but a dropped inode returns with another number. The daemon drops all unused inodes at its limit, so `cp` would report a replaced file, and `tar` would separate links. |
| A counter, and a table of the most recently used files | The same failures, for trees that exceed the table. They hit every program, and `EOVERFLOW` only a few. |
| A 64-bit number only after a collision | One of about 100,000 files would already fail for 32-bit programs. |
| **A table of the assigned 32-bit numbers, and 64 bits once it is full** | Chosen. |

A file tries a sequence of 32-bit hashes, and takes the first that is free or already has its 32-bit fingerprint. Nothing is ever removed, so the result
never changes. The first hash is that of 0.5.0, so a reload in either direction keeps nearly all numbers. Two files still share a number if 64 bits
of their hashes are equal: 100 million files on one mount have a chance of 0.03%.

The table lies at the end of the shared memory, behind the limit that earlier versions obey, and a record of a kind that they ignore holds its position.
It is a series of hash tables of doubling sizes. One table of the final size would touch all its pages after a single job, and one that grows would move
entries, which a kill could interrupt.

## Cost

A new inode costs one probe in each used table, at most 13, and a request for a known inode none. The table takes 11 to 22 bytes for each file, and
holds three times the inode limit: 24 million files in 256 MB on a worker with 6.4 GB or more. A plain `READDIR` assigns numbers too, because `d_ino`
must not name another file.
