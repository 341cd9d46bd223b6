# An origin served nothing while its key file stalled

## Found

A model, in the review of the signed statuses, before their release.

## Symptom

While `open` of the `--key` file blocked, requests for `/status` stopped the origin's answers to all requests, including those for objects and the manifest.

## Cause

The status was signed on the HTTP server's thread, with a function that reads the key files again at each call.

## Fix

The status is signed with a key that is already in memory. A commit that changes the signing key has read the new one.

## Tests

tests/test_stalled_key_file.py.
