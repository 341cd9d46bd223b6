# What the code assumes about the kernel, libarchive, libcurl and HTTP caches

## Problem

Tests share the code's assumptions about other software, so they cannot reveal a wrong one. A model that had not written the code
compared those assumptions with their sources, and tried each suspicion on the running program. Every fix below has a
test that fails without it.

Sources: `fs/fuse` and `fs/super.c` of Linux 6.12, prctl(2), and libcurl's `vtls/openssl.c` were read. RFC 9110,
RFC 9111, the rules of fsync(2) and libarchive's tar reader were not reread; what is said of them was checked by
experiment, with GNU tar, libarchive 3.6.2, libcurl 7.88.1, Squid 5.7, nginx 1.22 and Linux 7.3. Linux 5.14 was not run.

## Wrong assumptions, now fixed

| Assumption | What is true | Observed | Change |
|---|---|---|---|
| An object that is present is durable. | `cp`, `tar` and `rsync` flush nothing. | A commit on a freshly restored directory did not survive a simulated power loss. | One `syncfs` when a repository with objects is first opened in a new location. |
| A cache never serves a manifest past its lifetime. | Without `max-age`, a cache may derive a lifetime from `Last-Modified` (RFC 9111, 4.2.2). The poller knew that; mounting did not. | Through Squid and a plain static server, a new mount showed revision 1 six seconds after revision 2, with a lifetime of two. | A manifest whose `Age` has reached its lifetime is fetched again with `no-cache`. |
| Revalidation finds a new manifest. | `If-Modified-Since` has whole seconds. | After two publishes in one second the server answered 304 to every poll, and the mount stayed behind. | Each manifest file gets a later second than its predecessor. |
| `CURLOPT_CAINFO` replaces the system's certificates. | The built-in `CURLOPT_CAPATH` stays. It also turns off libcurl's cache of the parsed file. | A server was accepted that `$SSL_CERT_FILE` did not name. | The directory is cleared. Syncing 200 MB over HTTPS takes 0.66-0.78 s of user time, from 1.24-1.58 s (six runs each, in alternating groups of three). |
| Sockets close on exec. | libcurl opens them without `SOCK_CLOEXEC`. | Each takeover left three or four sockets in the supervisor for good. | `close_range` marks all descriptors before the exec. |
| The daemon never uses its own mount. | The loader searches `LD_LIBRARY_PATH`, and on a worker that often names the mount. | When the supervisor died, the worker's exec waited in `request_wait_answer` for itself. The mount hung permanently. | Such entries are removed from the daemon's environment. |
| Comparing path text shows whether the cache is under the mount point. | Symlinks. | `zenith mount` hung. | Paths are resolved, including links that dangle until the mount exists. |
| The kernel holds the node of every request in the journal. | Only until the reply, and a worker can be killed between the reply and clearing the journal. | Reproduced from that journal state, not from a kill: the request ran on a freed record. A lookup there would attach a child to whichever node reuses it. | A replay retains its node, or is dropped if the node is gone. |
| The kernel forgets inodes before the table is full. | Only under memory pressure. The table holds about 50 million, which is roughly 55 GB of kernel memory, and then every new lookup is `EIO`. | By calculation: one `du` of the full tree on a large worker is enough. | See below. |
| Memory reclaim never waits for the daemon. | With no `OPEN` requests, some kernels since 6.9 hold no inode reference during read-ahead, so reclaim in the daemon can wait for its own reply. `fuse_file_open` in 6.12.124 describes this and has the fix. | Not reproduced: no affected kernel was at hand. | `PR_SET_IO_FLUSHER`, as prctl(2) prescribes for FUSE daemons. The test of the flag passes on 6.1 and 6.12. |
| Growing a file fails with an error. | Beyond `ulimit -f` the process gets `SIGXFSZ`, also for the sparse shared state. | `zenith mount` died with no message of its own. | The signal is handled, so the call returns `EFBIG`. |

### Bounding the inode table

| Option | Assessment (only the last was built) |
|---|---|
| A larger table | Moves the limit to 400 million at most, and bounds no memory. |
| Zero timeouts beyond a limit | An expired dentry stays in the kernel's cache. |
| Invalidate entries | Breaks `getcwd` and detaches nested mounts, and the daemon cannot know what is in use. |
| `/proc/sys/vm/drop_caches` | Empties the caches of every file system. |
| Reconfigure the mount with no change | `reconfigure_super` prunes exactly the unused dentries of this mount. Chosen, beyond 8 million inodes. |

Four `find` processes over 12 million files, on a busy machine: the count rose to 8.0 million and fell to 0.2 million,
the worker peaked at 790 MB, and every `find` counted all its files. The slowest `status` plus `stat` took 0.7 s. The
drop took 37 s. It first ran on the thread that switches revisions; because of that figure it has its own thread, and
runs in a child process so that a killed worker can exit.

### The same-second manifest

One `no-cache` request per lifetime from each worker would also do, but 40,000 workers would send 2,000 requests a
second across the WAN to three replicas. Removing validators in the example configurations helps only those who copy
them. The chosen mtime can be ahead of the clock by a second per publish of a burst, so the check for objects changed
since the last commit uses the earlier of mtime and ctime.

## Assumptions that held

- **Durability, by reading.** Objects, manifests, epochs and keys are flushed before their rename or use, and their
  directories after it. A failed flush discards the file and is never retried on the same pages. Renames that a killed
  process left visible are flushed at the next start. The trust store always has one intact copy.
- **tar.** 21 variants of one tree gave the same result as its directory: GNU, old GNU and pax; the sparse formats
  with long and non-ASCII names; extended attributes; volume labels; incremental dumps; Python's `tarfile`; and xz
  blocks, lzma, lz4 and pzstd. A flipped bit at three offsets was refused for six compressors. So were 200,000 nested
  headers, a 2 MB pax header, a sparse offset near 2^63 and single volumes of a GNU multi-volume archive.
- **FUSE.** `O_DIRECT`, `flock`, `sync`, `FIEMAP`, a 4,095-byte link, a 3,900-byte name, use as the lower layer of an
  overlay, 5,000 random directory offsets and malformed control requests all gave the right result or a plain error.
  With shared mount propagation, a pinned job kept its revision while the host mounted over, unmounted and mounted
  again at its mount point.

## Wrong guesses

- That an ioctl larger than the 8 KiB receive buffer would stop the request loop. The kernel fails it with `EIO`.
- That a new mount on the host would propagate on top of a job's pinned mount. The job kept its own.
- That a proxy's cache could change under `sendfile`. Entries are only appended, and segments unlinked.

## Left as it is

- An ordinary user's mount has neither `PR_SET_IO_FLUSHER` nor the right to reconfigure.
- `tar` that cannot read a file still writes a valid archive, so a pipeline publishes it. The guide claimed otherwise and
  now warns. If no member could be read, the result is an empty directory.
- libarchive adds the fraction of a negative pax time instead of subtracting it (-1.25 becomes -0.75), and loses the sign
  between -1 and 0, so no correction is complete. It ignores global pax headers, reads only the first of two
  concatenated lzma streams, fills a sparse map that promises more data than the member has with zeros, reads a
  later volume of a multi-volume pax archive as a file under `GNUFileParts`, and refuses `zstd --long=31`.
- A manifest is visible in the directory just before it is durable. Zenith's servers wait, but a static web server on
  the directory of an *origin without replicas* could show a revision number that a power loss then frees for reuse.
- A worker that takes over reads `--trust` and `--config` again. If they have become unreadable, the mount ends.
