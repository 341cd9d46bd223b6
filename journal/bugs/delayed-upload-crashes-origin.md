# A delayed upload crashed the origin

## Found

A model, while testing the life cycle of stored data.

## Symptom

SIGSEGV, if the request arrived within five minutes after the confirmation.

## Cause

A finished session was an ordinary one with null members.

## Fix

All that uploads need is in `SessionUploads`, which `GetUploads` refuses once the session is finished.

## Tests

`test_upload_that_arrives_after_the_confirmation_is_refused` in tests/test_outdated_decisions.py.
