# A reload drops blocks that a job has read

## Found

A model, with the script `reload_loses_preloaded_blocks`.

## Symptom

After reloads during a job's start, a new mount gave `EIO` offline for up to 128 files that the job had read twice.

## Cause

The supervisor killed the daemon with its write queue. The kernel kept the pages, so no later read stored the blocks.

## Fix

The supervisor first sends SIGUSR1. The daemon then discards further fetch results, whose requests stay in the journal, writes its queue for up to 2 s, and
kills itself. `Client::Stop` could not serve, because it fails the waiting reads.

The cost: a daemon of 0.5.0 ignores the signal, so its upgrade takes 3 s longer, during which it serves. A crash still loses the queue.

## Tests

`test_reload_loses_no_block_that_a_program_has_read`.
