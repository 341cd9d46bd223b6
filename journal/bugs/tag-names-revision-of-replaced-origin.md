# `tag` named the last revision of a replaced origin

## Found

A model, while testing replication and takeovers.

## Symptom

It exited with 0, and the tag had the version from before a confirmed publish.

## Cause

The commit moved to the successor with the number that the replaced origin had given.

## Fix

A change without content is decided again if a new session finds another revision. See [the decision](../command-state.md).

## Tests

`test_tag_names_the_revision_of_the_successor` in tests/test_outdated_decisions.py.
