# `rm A B` kept `B` if its publish id had removed `A`

## Found

A model, while testing the life cycle of stored data.

## Symptom

It exited with 0 and "applied earlier".

## Cause

Any superset of the recorded removals counted as a repetition.

## Fix

Further paths need `--allow missing-path`, and must be absent in the applied revision. The origin also refuses the id with another message.

## Tests

`test_id_is_refused_with_further_arguments` in tests/test_publish_ids.py.
