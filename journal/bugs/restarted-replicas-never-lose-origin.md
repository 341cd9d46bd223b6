# Replicas that had not reached the origin since their start never reported it as lost

## Found

A model found it.

## Symptom

Its heartbeats arrived, so no standby took over, and every publish exited with code 3.

## Cause

Only an upstream that had answered as an origin could count as unreachable.

## Fix

A replica has also lost the origin if all its upstreams fail, other than the confirming replicas,
[unless it follows the origin through those](chained-replicas-cause-endless-takeovers.md).

## Open

A working mirror among its upstreams still hides the fault from a replica that has restarted.

## Tests

`test_standby_takes_over_if_restarted_replicas_cannot_fetch_from_the_origin`.
