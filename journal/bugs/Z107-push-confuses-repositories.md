# Z107: A proxy of two repositories pushes only one

## Found

A model found it with `push_confuses_repositories` (sites).

## Symptom

Two repositories had a release with the same path. The successor in one of them was not pushed, so its first job fetched 10 MB over the WAN.

## Cause

The proxy keys its usage records and pushes by the release's path alone. It leaves a push to the upstream of the last job, which here
belongs to the other repository.

## Fix

None. The bug is open. Both keys need the repository's identity, which the trace index lacks.

## Failed attempts

None.

## Cost

None.

## Tests

Only the script, which fails.
