# `zenith exec` silently runs an old revision if a replica is slow

## Found

A model, testing pilots, with `exec_runs_old_tag_with_slow_replica`.

## Symptom

If the first answer took over 4 s, a pilot with a record ran on that, while one with an empty cache got the new revision.

## Cause

A mount with a record waited less, and only logged the failure.

## Fix

A mount that keeps its first revision waits 10 s in both cases. A pilot warns, except one without a tag whose replicas refuse the connection.

## Tests

`test_pilot_with_a_record_waits_as_long_as_one_without` and `test_pilot_without_another_route_warns_of_its_recorded_revision`.

## Cost

In an outage that drops packets, such a mount starts 6 s later.
