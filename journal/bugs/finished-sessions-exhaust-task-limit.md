# A burst of publishes hung an origin with a limit on tasks

## Found

A model, while testing servers at their limits.

## Symptom

With 256 tasks, the 222nd publish and all later ones never ended.

## Cause

Each finished session had a verifier with a thread. Only a new session removed expired ones, after waiting for its own thread.

## Fix

A finished session has no verifier, and a timer removes expired sessions. It also ends the idle threads of the others, whose publishers may have died.

## Cost

One thread.

## Tests

`test_finished_and_abandoned_sessions_keep_no_threads` in tests/test_outdated_decisions.py.
