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
needs no origin while the command runs. Changes go to an append-only log of nodes and links. A child process serves the view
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

## Exactly a plain directory, or nothing

A model's review of commit 514d599 reproduced 14 faults. They fell into five classes.

**Lost writes.** A mapped write reaches the server in writeback, where no process receives an error. Linux 5.10 and 6.1 even return from
`munmap` before it: 6 of 10 files were corrupt on 6.1.

| Option | Verdict |
|---|---|
| Refuse after an error, and wait for the handles | Needed, but insufficient: `--resume -- true` would publish the same file. |
| Log the error when it happens | Not built. The disk is full then, and a kill logs nothing. |
| Direct I/O | Not built. These kernels then refuse shared mappings, which linkers need. |
| **Log a file as incomplete when it is opened for writing, and clear that at its last release** | Chosen. A kill, a full disk and a late writer need no record of their own. It replaces the pass that saved mtimes at exit. |

A loop such as `while ...; do echo >>file; done &` holds no handle between its writes, so the view process is a subreaper and waits for
all descendants. The first rule ignored any process that changed nothing for 10 s; by that rule it would publish without the file of
`(sleep 15; echo >file) &`. Refusing every remaining process would refuse each build that starts `gpg-agent`. The second rule ignored
processes in other sessions. A model's review showed that it published without the file of `setsid sh -c 'sleep 15; echo >file'`, and the half-done
work of a detached `tmux`. Now every remaining process must also have a listening socket. A server that writes on a timer still lost the view, until [only key agents were exempt](caveat-review.md).
The check also ran after the view had ended, when a job could already have exited on its first error.

The work is not synced, since `syncfs` waits for everybody's writes and `fsync` costs a flush per file. A changed boot id refuses the resume instead.

**Consent.** An exit code cannot tell `exit 0` from an idle logout. A `commit` command inside the shell could be followed by more half-done
work, so the question comes after the shell. `-- bash` is recognized by taking the terminal's foreground group, not by its name. A shell on another
terminal, as in `-- tmux`, is recognized because its relay turns off `ISIG`. Testing `ICANON` would also match `zenith transaction ... | less`.
Asking for the word on a pipe would break piped scripts, so there only a lost standard error refuses the commit.

**Rebase.** It used to swap the base under the log, which did not say what a new node or a removal had displaced. The log now holds every
displaced base entry, and a rebase is a checked rewrite into a new log. Comparing with the old base's catalogs was rejected, because
a rebase must work after they have expired. The publish id is saved before the commit, and a resume searches the revision index for it.

**Conflicts.** Catalogs give a directory no identity, so `rm -r lib; mkdir lib` looked like edits of files. The transaction now adds a copy of
each replaced directory onto itself, which changes nothing, conflicts with any change below, and needs no new operation at the origin. A removal before the merge
would lose a directory that was reinstalled identically. For the other order, where the replacement commits first, there was
only a heuristic: no name of the directory has survived. It first also matched an emptied directory, which mixes nothing, and it missed any
reinstallation that kept one name. The origin now also finds that copy in the revision log, as `replace PATH`. If a description there is truncated,
every directory whose mtime changed counts as replaced. A directory id in the catalogs would have changed their format, and "no file has survived
unchanged" would match any edit in a directory of one file. Both heuristics were later [replaced](bugs/Z17-transaction-merges-into-replaced-release.md).

A merge gave a directory the transaction's mtime, which could precede the one that a concurrent commit had published. It now keeps the origin's in that case.

**What the view hides.** An ordinary user's namespace maps one group.

- A set-group-ID parent's group comes from the catalogs.
- `rsync -a` saw each unmapped group as 65534, found that in its own groups, and failed in `chown`. A seccomp filter now empties
  `getgroups`. Making that `chown` succeed would hide explicit failures too.
- `chgrp` to an unmapped group fails in the kernel before FUSE sees it. Emulating it through seccomp notifications was not built; `sg` does the job.
- Comparing a replaced file's group caught `sed -i`, but not `cp -a v1 v2`. The view now remembers the private groups whose files were read.

A variant's default with a slash is several components of a path walk, which the lookup of `$(NAME)` cannot join. `READLINK` now returns the
expansion unless `/proc` shows the caller in `readlink`.

The differential test mixes commits, failed commands, kills with a dirty mapping, full disks and concurrent commits, which it checks against a
three-way merge by path. Every one of its six seeds fails with 514d599, and they take 21 s on two cores. One mismatch on Linux 6.1 came from the plain
directory: tmpfs keeps the mtime if a mapped page is read before it is written. Extracting 20,000 files took 19.8, 19.2 and 12.6 s before
and 22.1, 13.8 and 8.3 s after, alternately at a load average of 80 to 110, which shows no more than the absence of a large slowdown.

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
