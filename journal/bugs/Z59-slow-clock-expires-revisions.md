# Z59: gc expired revisions early if the origin's clock was behind at a publish

## Found

A model found it in the limits of [the repository store](../repository-store.md). It had no script.

## Symptom

The origin's clock was 20 days behind, but later than the previous publish. Once it was corrected, `gc` expired the replaced revision at once.

## Cause

The publish time was the only record of a replacement, and `gc` distrusted it only if it descended.

## Fix

Retention reads no wall clock. Each revision records the origin's cumulative monotonic run time. `state/head-age` holds the run time since the
last commit, with a checksum and the hash of that manifest. `gc` asks for it in a signed request, and expires what was replaced at least `--keep`
of run time ago. Records of earlier versions count as time 0.

## Failed attempts

Version 0.4.0 compared the origin's clock with the median of its replicas' clocks, the publisher's clock and its own latest reading, and recorded
a `corrected-time`. If all were behind, their correction still looked like downtime, and if all were ahead, revisions expired early (Z121).
Correcting the publish time itself would have let one wrong clock change mtimes, `zenith log` and the workers' freshness.

Not built: a total in the state file. An origin that returns after another has replaced it would apply its larger total to the other's commits.
Also not built: the run time in `/status`, whose forgery would expire revisions.

## Cost

Downtime lengthens the retention, a crash by up to a minute more, and a lost disk by the time since the last commit. The first expiry after
the upgrade waits a whole period. The `gc` command of 0.4.0 selects revisions itself, and still does so by the date.

## Tests

tests/test_gc_clocks.py and tests/history/test_retention.py.
