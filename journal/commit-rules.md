# Rules for tags, links, mtimes and restores

A model's directed tests of 514d599 found seven ways in which an accepted change, or a plain request, did harm. The figures are
from its scripts, one run before and one after. Unless stated, the rejected options were judged by reading and not built.

## Who owns a tag

The owner was the publisher of the revision that the tag named. With 50 publishes a day, that is whoever published last: 3 of 3
changes got the wrong authorization, now 0. The owner is now the last setter, stored in `tag-owners/`, which earlier releases ignore.

- *The creator owns it for good:* a team that took the name `production` first could still move it after the administrator had.
- *A further field in the tag's link:* earlier workers parse the whole target as a number.
- *Tags of earlier releases need the prefix `/`:* that breaks every nightly `--move-tag`. The log names the setter instead. Only
  a whole description, or the tagged revision's own, counts, since a path may contain `; tag NAME`.

## Links that lose their release

3 of 3 `latest` links resolved to nothing after an ordinary mistake, now 0. No index says which links lead to a path, and building
one would put a write for each link into every publish. The guard reads the directories above each removed or retargeted entry,
which are on the changed path anyway. That missed `views/default -> ../gcc/12`, so it also enters their subdirectories
that hold no file content, which the parent's catalog reveals without a fetch.

A model's review then removed `sw/app/v1` under `sw/tools/app`, a link beside other releases. An explicit removal now also reads
the tree down to its own depth, one level at a time in parallel, and resolves only links whose target has the removed name.
Searching only the listings already in memory would be free, but would work only in trees as small as those of the tests.

Links inside a replaced release or image are exempt: one such as `var/run` may lead to an empty directory in any build.
The protocol has no force flag, so the origin cannot simply repeat the check. It reports a conflict if a link breaks on the
current tree but not on the publisher's base.

## Directory mtimes

Python caches a listing by its directory's mtime, and could not import a published module. The editor now sets the commit time,
in nanoseconds, in the one function that merges listings. Seconds would repeat for two commits in one second.

- *Also when a file is replaced:* a local write does not do that, and listings stay valid.
- *Only mtime 0 counts as absent in a replacement,* as `rsync -a` keeps a source's mtime too: built first. A model's review replaced
  it, because reproducible builds and images give every directory one fixed mtime. An unchanged mtime now counts as absent too,
  and so does one before an assigned mtime, which the last five digits of its nanoseconds identify. The origin diffs both releases.
- *No replacement lowers a directory's mtime:* built, and needs no such digits. But it ignored an older mtime that the publisher had set
  on purpose, which failed 5 tests of path walks.
- *Only when the source has exactly the old mtime:* the publish after that would return to the fixed mtime, with other names, and
  an identical republish would be a change.
- The rollback guard derives a change's scope from the first modified entry, which the parent's new mtime would have widened.
  It ignores an mtime that comes with a changed name. The same rule in `zenith diff` was built, and removed because it hid
  a line that `diff` had always printed.

## Collected objects

One GET made 2 of 2 servers store a collected pack again, now 0. A list of collected hashes would have to be durable, and would
not help a new mirror that never had the pack. A reachability walk per request takes far too long. The corruption marks already say what a server has lost, so
only marked objects are stored. Answering 404 for all others would fail the readers of a lagging replica, so those are relayed
from a node with a newer revision.

## Restores without replicas

Skipping 100,000 numbers gives two restores of one backup the same numbers, as any function of the directory does. A number derived
from the clock fails with a wrong clock, which the fault model allows. So the operator names it. Refusing to start would have
been simpler, but would take the only server away from the workers.

The option first started the origin too, so one left in a configuration file gave a later restore the same number. It now stores
the number and exits. Refusing it only in configuration files would miss unit files and scripts.

A model that reviewed this also restored with `rsync -a --delete backup/ origin/`, and revision 2 was confirmed for two trees: rsync skips the
unchanged lock file, whose ctime identifies the directory. A manifest whose birth time is after its mtime now marks a copy too.
Its ctime would also change with `chmod`, and touching the lock file in each commit would make a crash look like a restore.

## Pipes and root keys

The pipe rule counted subdirectories, so `tar c bin missing` could remove a file, while a verified image that dropped a directory was
refused. Any removal now needs `--force`, unless digests cover the source. A former root key is refused by the origin and not by
readers, so that repositories that have rotated back still open.
