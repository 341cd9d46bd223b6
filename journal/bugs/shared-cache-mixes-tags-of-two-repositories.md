# A mount follows the tag of another repository of the same name

## Found

A model, testing shared caches, with `shared_cache_mixes_tags_of_two_repositories`.

## Symptom

After the cache had been emptied, a mount took the number that the other repository's tag named.

## Cause

The first mount never wrote its claim again, so the second claimed the same directory.

## Fix

Before each write, a mount checks its claim, and selects its directory again if that is gone.

## Tests

`test_mounts_keep_separate_records_after_the_cache_is_emptied`.
