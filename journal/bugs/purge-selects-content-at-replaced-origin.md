# `purge` destroyed the content that a path had at a replaced origin

## Found

A model, while testing replication and takeovers.

## Symptom

A tagged file was purged for good, and the secret stayed.

## Cause

The command resolved the path at the replaced origin, and sent the same hashes to the successor.

## Fix

A session with another revision receives no purge. The command resolves its paths again, and continues only if the content is the same or already purged. Taking the new content would destroy a corrected file instead.

## Tests

`test_purge_continues_only_with_the_same_content` in tests/test_outdated_decisions.py.
