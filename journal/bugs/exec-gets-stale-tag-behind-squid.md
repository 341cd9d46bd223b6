# `zenith exec --tag` gets an outdated revision behind Squid

## Found

A model, testing the connectors, with `exec_gets_stale_tag_behind_squid`.

## Symptom

A pilot silently ran on the tag's previous revision, for up to a manifest's lifetime after a confirmed move.

## Cause

Only a manual mount asked past the caches at its start.

## Fix

Every mount that serves one job does. With a tag, its job gets the warnings of `zenith run --tag`.

## Tests

`test_pilot_gets_the_current_tag_behind_squid` and `test_pilot_warns_of_a_deleted_tag_and_of_an_outage`.

## Cost

Behind a proxy, `zenith exec` waits for one more round trip to the replicas. With one hung replica, a model measured 0.8 to 3.1 s instead of 0.1 s.
So a pilot without a tag accepts the copy of a Zenith proxy, which long-polls the replicas. The others wait up to 4 s if the proxy reaches none.
