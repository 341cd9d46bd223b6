# `zenith exec` hung if its standard descriptors were closed

## Found

A model's review.

## Symptom

With `<&- >&- 2>&-` and a mount that failed, the command never ended.

## Cause

The start pipe got the numbers 0 and 1. The keeper closes only those above 2, so the job's process never saw the end of the pipe.

## Fix

The command first opens `/dev/null` on each closed standard descriptor, with `O_CLOEXEC`, so that the job still finds it closed.

## Tests

`test_command_works_with_closed_standard_descriptors`.
