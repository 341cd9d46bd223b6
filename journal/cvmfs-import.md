# Importing a CernVM-FS repository

[import-records.md](import-records.md) supersedes how the state is kept.

## Problem

The only way over was to publish from a CernVM-FS mount. That needs its client, reads every file through FUSE one request at a time, compares the whole
tree for each update, and loses the tags. A site that must serve both systems for months needs a follower.

## Decisions

- **Read the format over HTTP.** `src/cvmfs` verifies the whitelist, certificate and manifest, and reads the SQLite catalogs. It is a `Source`, so
  chunking, deduplication and the commit are those of `publish`. It holds no CernVM-FS code.
- **No local state.** A tag names the latest import, and that revision's message holds the old root catalog's hash. So the follower can move to another
  machine, and no state file can disagree with a recovered origin.
- **Changes come from the two catalog trees.** An unchanged nested catalog is reused as a subtree without a download, and an unchanged file keeps its
  extents. If CernVM-FS has collected an old catalog, its files are downloaded again. The reuse is valid only while the path holds what was imported,
  so changes by other commands are detected, and refused.
- **Checkpoints are commits to a hidden directory.** Committing finished parts in place would show workers a mixture of two revisions. Uploads without a
  commit do not outlast their session.
- **A large catalog is committed in parts.** Its files go into a copy of their directories, under names that end with a hash of their objects. Names by
  hash alone would have scattered each directory over the packs for good, and names by catalog would be useless once the old repository has changed.
- **The first checkpoints are small.** With a fixed 8 GiB, a tree of 1.5 GiB never resumed. With a fixed 256 MiB, 14 TB would take 55,000 revisions.
  Later imports keep the full size, because a checkpoint gets no start packs.
- **Every refusal is by name.** Omitting a device or an external file silently would make the copy differ without notice.

## Limits

- Zenith's revisions only ascend, so a tagged revision that is older than the latest import cannot be added later.

## Tests

`tests/harness/cvmfs_repository.py` generates repositories, including forged ones. It shares its author's reading of the format, so the import was also
compared with CernVM-FS 2.15, built from source. Its publisher wrote three tagged revisions, one with each hash algorithm: 54,074 entries and 1.5 GiB.
On the two mounts, the type, mode, mtime, content, target and attributes of every entry were equal, except for a variant symlink whose variable was
unset, where Zenith keeps the reference. That repository held no hard links, so those are tested only against the generator.

| Import over loopback, one run on a busy machine | Time | Requests | Peak RSS |
|---|---|---|---|
| All three revisions | 29 s (25 s of CPU) | 44,522 | 2.0 GiB |
| Again, unchanged | 0.13 s | 4 | 18 MiB |

A second comparison had the hard links and owners, and an interruption. CernVM-FS 2.15 published two conda environments, SciPy and ROOT, in one
catalog, with a small nested one and five hard-linked names. The import was killed after its third checkpoint and 12,020 requests, and then finished with 38,935
for a repository of 44,388 objects. On the two mounts, all 61,461 entries with 3.3 GB were equal, also in owner and link count.

## Memory

Two things kept all content resident: the mappings of up to 4 GiB of large files, and glibc's arenas. After the first chunk is freed, glibc raises its threshold
for `mmap`, and each of 64 download threads then keeps its peak. Mappings are now released after each read, eight large files are kept, and the
threshold is fixed. The two changes were measured together, in single runs on a loaded machine.

| Peak RSS | Before | After |
|---|---|---|
| 12 files of 100 MiB without chunks | 1,973 MiB | 412 MiB |
| The same in chunks of 8 MiB | 1,230 MiB | 567 MiB |
| The 3.3 GB above | Not measured | 740 MiB; `publish` of a quarter of it takes 556 |

## Times of the commands

Single runs over loopback, with a load average of 120 to 180 on 32 cores.

| Command | Small input | Large input |
|---|---|---|
| `import-cvmfs` | 0.11 s if nothing has changed | 41 s, with 25 s of CPU, for the resumed part above, from Python's HTTP server |
| `publish` with hard links and attributes | 0.21 s | 3.2 s for 765 MiB that the repository has |
| `upgrade-format` | Not timed | 0.14 s with 765 MiB |
| `expire` | 0.17 s for 2 of 5 releases | 0.72 s for 90 of 100 releases of 765 MiB |
| `publish docker://`, from Debian's docker-registry | 0.32 s; 0.12 s if unchanged | 12 s for 515 MB; 0.08 s if unchanged |
| `run --report` | 0.02 s for `true` | 2.1 s for a warm import of SciPy, and 2.2 s without the option |

[site-reports.md](site-reports.md) has `sites` and `usage`.
