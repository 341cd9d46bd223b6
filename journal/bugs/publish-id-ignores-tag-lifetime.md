# A publish id was accepted with another tag lifetime

## Found

A model, while testing the life cycle of stored data.

## Symptom

The second command exited with 0, and `gc` removed the tag that it had confirmed as permanent. `expire` likewise accepted its id with other limits.

## Cause

The digest of the operations omits the lifetime, and no operation shows the options of `expire`.

## Fix

A commit carries a hash of such arguments, which the origin records and compares. Extending the digest instead would refuse the repetition of a command that an origin of 0.5.0 has recorded.

## Cost

One header, and up to 21 bytes in each revision's record. Records of earlier releases are compared as before.

## Tests

`test_id_is_refused_with_further_arguments` in tests/test_publish_ids.py.
