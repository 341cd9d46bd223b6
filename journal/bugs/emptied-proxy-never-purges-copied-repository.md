# An emptied proxy never purged what it had copied

## Found

A model found it.

## Symptom

A proxy kept a purged pack of a repository below an `--allow` URL until a worker mounted that repository through it.

## Cause

It copied the packs of every repository from its sibling, but followed only those for which it was asked itself.

## Fix

A page of the sibling's log names that sibling's upstreams in `Zenith-Repositories`, and the recipient follows the allowed ones.

## Tests

`test_emptied_proxy_purges_a_repository_that_only_its_sibling_was_asked_for`.
