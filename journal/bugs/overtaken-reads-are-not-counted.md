# A job that overtakes its preloading is not recognized as dense

## Found

`test_a_dense_job_gets_whole_packages_and_reports_only_what_it_uses` failed under TSan on a loaded machine, with 283 `READ`s against a limit of 60.

## Cause

Once a job has read half of a package, the rest is loaded, and `SubtreeLoader` left the counting of those files to the watches. A job that was faster
than the load read them before any watch existed. The package then stayed at 50%, below the 60% of a dense one, and no later package was loaded on entry.
A timer or a gap in the test's wait was the first guess, and was wrong.

## Fix

A request counts as well, and a set of the recent files keeps a watch from counting the same file again.

## Tests

The same test now pauses the preload process during the first two packages, and fails without the fix.
