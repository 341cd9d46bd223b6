# Z7: A replica that had never caught up passed for an intact mirror

## Found

A model found it through one failure of `test_stale_quorum_waits_for_the_origin`, which 48 repetitions did not reproduce.

## Symptom

A confirming replica lost its disk, and copied an old manifest from a lagging sibling. Restarted while its upstreams were down, it served that
manifest.

## Cause

It had no epoch yet, and its directory was no restored copy, so `CatchUpAsMirror` took it for an intact mirror.

## Fix

A directory with `state/first-sync` is not intact.

## Failed attempts

None.

## Cost

A new mirror whose upstream is not current serves nothing until it has caught up once.

## Tests

`test_unfinished_first_sync_is_no_intact_mirror`.
