# `zenith prefetch` caches parts of two revisions

## Found

A model found it while testing the workers' caches.

## Symptom

The mount switches during the command, which succeeds with neither revision complete.

## Cause

It read the live tree.

## Fix

It reads `.zenith/revisions/N`.

## Tests

`test_prefetch_caches_one_revision_although_the_mount_switches` in tests/test_prefetch_presence.py.
