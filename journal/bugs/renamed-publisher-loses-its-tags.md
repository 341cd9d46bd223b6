# A renamed publisher lost its tags

## Found

A model, while testing the operator's tools.

## Symptom

It could not move them, and a key that got its former name could delete them.

## Cause

The stored owner's name was compared with the current one.

## Fix

The owner is stored with the number of the key list in which it had that name, and is followed through the later lists, as for publish ids. The number
is the uid of the owner's symlink, because an origin of 0.5.0 would take another field of its target for a part of the name.

For a tag that 0.5.0 has set, the number comes from that revision's record. If that has expired, only the names can be compared.

## Cost

A prefix publisher's change of a tag reads the key lists since the tag's last change.

## Tests

tests/test_tag_owners.py.
