# `import-cvmfs` kept all content in memory

## Found

A measurement, whose cause a model's review narrowed down.

## Symptom

An import of 1.5 GiB peaked at 2.0 GiB.

## Cause and fix

See [the import's entry](../cvmfs-import.md#memory).

## Tests

None. The peak depends on the number of threads and on the allocator.
