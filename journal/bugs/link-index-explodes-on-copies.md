# Copied trees blocked every removal

**Found by** the full test run, before any release had the index of symlinks.

**How it showed.** Beside a directory that `zenith cp` had doubled 40 times, `zenith rm` of any path ran for minutes, and then timed out or was refused.

**Cause.** The index had one node for each path of a catalog.

**Fix.** It has one node per catalog, with keys that do not depend on the path. [link-index.md](../link-index.md) has the design.

**Tests.** Two existing tests of `tests/test_copied_trees.py` failed without it. `test_copies_of_a_symlink_do_not_block_another_removal` adds copies that hold a link.
