# Refusing a release manager's mistakes

## Problem

At 19ae344, `--path /$UNSET` removed 5 of 5 releases, `tar c missing |` emptied a release, an overlay from `mktemp -d` made one
0700, a 0600 `.netrc` became public, and a reused `--publish-id` confirmed content that it had dropped. All exited with 0.

## Where to check

| Option | Verdict |
|---|---|
| In each command, on its arguments | A rule per symptom. `--add`, `--symlink`, `rollback` and transactions would each need their own. |
| At the origin | It would also protect old publishers, but they have no `--force`. A dry run uploads nothing, so it could not be checked. |
| **In the publisher, on the resulting tree** | Chosen. It applies the operations with the origin's own code, to catalogs that it keeps. The loss rules, the counts, the paths of a dry run and the comparison for a publish id are then all differences between two trees. |

So a loss is refused after the upload, and publishers of 19ae344 get no refusals. Private files must not be uploaded at all, so
they are found by a separate walk of the source.

## The rules

The starting rule was "emptied, or loses more than half of its subdirectories and at least two". These cases pass it:

- A repository whose root has only `sw`, or a `sw` with only `x86_64`. The root now needs one lost subdirectory, and an only
  subdirectory is judged by the level below. Refusing every loss of an only subdirectory would refuse `app-1.0` to `app-1.1`.
- A failed `make install` that leaves empty `bin` and `lib`. "Emptied" therefore means without files.
- A rollback to a tag, since other teams' later releases lie deep in the tree. A rollback of the whole tree now looks at the
  revisions that it undoes. Comparing their publishers' names was rejected, because teams share keys.
- `rm nightly/$UNSET`. By its tree, this cannot be told from removing one release with `bin` and `lib`. The only evidence is the
  trailing slash. Refusing every such slash also refused a tab-completed `rm app/v1/`, so a directory is now exempt if most of its
  subdirectories have standard names such as `bin`. One such name would not do, since `sw` may have a `bin` beside its packages.
  The history would not either: gc expires it, and a collection may have been imported in one publish.

`tar c bin missing |` at first still replaced a release of `bin` and `lib`, because losing one of two subdirectories is also an
ordinary change. Only a pipe hides the producer's failure from `set -e`, so only a pipe must not reduce the number of subdirectories.

A publish id is compared by applying the change again to the revision that the id names. A digest in the change set would have
needed a new origin, and would not cover earlier revisions. The root catalog's hash is no digest, because a repeated publish may
lay out its packs differently. Mtimes and owners are ignored, so that a CI job may repeat from a fresh checkout.

## Archives

libarchive puts an ACL's group entry into the mode's group bits, where the mask belongs. Ignoring everything after the end marker,
as GNU tar does, would drop appended archives, and would silently truncate an archive with a zeroed header. So the rest is read:
a header after zeros is a further archive, a header after other data is damage, and a block that equals the one 10 KiB earlier
is a writer's stale buffer. The tests imitate these trailers; no archive from pixz, AIX or Plexus itself was tried.

## Cost

300,000 files of 300 bytes in 30,833 directories, which is the worst case. The load average was 50 to 90 on 32 cores, so only
large differences mean anything. Runs alternated; 19ae344 is also linked differently.

| Publishing the unchanged tree | 19ae344 | With the checks |
|---|---|---|
| The walk on one thread | 3.15, 3.62, 2.85 s | 5.37, 4.90, 4.78 s |
| The walk on 16 threads | 3.55, 3.16, 3.71, 3.49, 3.27 s | 4.00, 4.25, 4.30, 4.65, 4.67 s |

The parallel walk alone takes 0.23 to 0.31 s. The rest was not isolated; it includes one `flistxattr` per file. For SciPy
(827 MiB) the difference was within the noise: 1.2 to 3.4 s with both.

## The memory of the search for symlinks

The search held the subdirectories of a whole level, and with each the decoded entries inlined below it. It now searches an inlined directory as soon as its
catalog is loaded, and holds only the directories that have catalogs of their own. The budget of names is unchanged. Beside two million generated files, `rm` of one file
took 162 MB instead of 757, and downloads 87 MB as before. A count of symlinks in each shard would also save the download, but needs a new catalog version.

`cp` over an existing tree still costs the difference of the two trees. It must give a new mtime to each directory whose names change, at any depth, and no
summary in a shard tells where old and new mtimes are equal.
