# Importing a CernVM-FS repository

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
- **Every refusal is by name.** Omitting a device or an external file silently would make the copy differ without notice.

## Limits

- One catalog is the unit of a checkpoint, so a repository without nested catalogs does not resume.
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
