# At its task limit, a proxy freezes when a replica is published

## Found

A model, with `task_limit_freezes_proxy_at_new_replica`.

## Symptom

The proxy answered nothing, not even `/health`, until a thread could start.

## Cause

It waited for the thread that follows the replica's trace index, under a lock that every event loop takes.

## Fix

That thread is never waited for. A timer tries again every second.

## Tests

`test_proxy_at_its_task_limit_follows_a_new_replica`.

## Cost

Until the thread starts, requests for that replica's traces get status 429.
