# `purge` exited with 0 although a takeover had dropped it

## Found

A model, while testing a recorded history.

## Symptom

All servers were listed as purged, and the secret was still published.

## Cause

The command checked that the origin retained the purge only before its wait. Any later purge of the successor then counted as this one.

## Fix

It checks again after the wait, at the current origin.

## Tests

`test_lost_purge_is_not_confirmed_by_a_later_one` in tests/test_outdated_decisions.py.
