# Transactions

## Problem

Real software is installed at its final path, against what is already published. `micromamba install -p /sw/...` gave EROFS.
With overlayfs by hand, whiteouts were refused, files in a replaced directory survived, an ordinary user got EACCES, and a
two-file change read 2.3 GiB. Five of six parallel overlays of different files failed, because conflicts were found per path.

## The writable view

| Option | Verdict |
|---|---|
| Copy the release, and bind-mount the copy | Its cost follows the release. |
| overlayfs, and translate its upper directory | Not built; rejected on the kernel's documented behaviour. A user namespace with one ID cannot copy up a file of another owner, so an ordinary user would need a second, private mount with other owners. `userxattr` excludes `redirect_dir` and `metacopy`, so for that user `rename` of a published directory gives EXDEV, and `chmod` copies the file. Root and users would have different semantics. |
| fuse-overlayfs | Not built. A further dependency with the same upper format, and so the same cost of renames. |
| **A small FUSE file system of our own** | Chosen. Each node remembers the published entry that it stems from, so a rename or `chmod` is constant work, and the publish takes the entry with its extents or catalogs from the base revision. One code path serves root and users. |

The price is FUSE's overhead on the installer's writes, served by one thread, and that a user needs `/dev/fuse`.

The view reads metadata and content from the existing mount rather than from catalogs. It so shares the mount's cache, and
needs no origin while the command runs. Changes go to an append-only log of two record types. A child process serves the view
and the parent publishes from the replayed log, so every transaction exercises the code that resumes one. A snapshot at exit
would have lost the work at a kill.

## Conflicts

The origin used to remember the paths of recent commits, and compared trees only after a restart. It now always compares the
base tree with the current one, along the entries that the change writes. A transaction sends its whole new subtree, which
shares unchanged catalogs, and the origin merges three ways. One operation per changed entry would have hit the limit of
4,096. Merging in the publisher would have needed no protocol change, but retries under contention.

- Two overlays that write the same content do not conflict: parallel CI jobs often ship a common file. Two transactions do,
  because each may have computed its result from the old content.
- `--base-revision` on a replacement is a compare-and-swap, not a merge. A copy's mtimes do not say what its user edited.
- Without `--rebase`, work that once conflicted could never be published.

## Measurements

Loopback, no replicas, 32 cores with other builds and tests running. The times include the publish.

| Command | Local directory | Transaction |
|---|---|---|
| Append to one file and add one, in ROOT (2.3 GiB, 30,101 files); three runs | | 0.151, 0.145, 0.148 s; 141 KiB uploaded |
| Rename its `lib` (9,072 entries); one run | | 0.105 s; 25 KiB uploaded |
| `micromamba create` of Python 3.11 and NumPy (8,531 files, 275 MiB), packages cached; one run | 4.2 s | 11.9 s |
| `micromamba install python=3.12` in it (5,288 entries added, 5,690 removed); one run | 3.7 s | 6.8 s |
| `python -m venv` with pip; one run | 3.8 s | 5.1 s |

The last three were compared with a local directory mounted at the same path. Names, types, modes and link targets were equal,
and so was all content but the dates in `conda-meta/history`; the content of `.pyc` files was not compared. In 100 seeds of
1,050 random operations, with failed and resumed transactions between them, every result and every published tree equalled ext4's.

## What went wrong

- The first version opened the base directory after entering the new mount namespace. Its lookups crossed into the view's own
  mount, and the server waited for itself, unkillably. It now opens the directory before.
- Unchanged files in a changed directory vanished: the pipeline took an item without content for the first segment of a large
  file. Tests that read only the changed files passed; the comparison with a local copy found it.
- Four of 40 random seeds failed because the local copy kept hard links across a publish, which separates them. The model was wrong.
