# N4803: A rebase gives a rewritten file a colleague's wider mode

## Found

A model noticed it, and another reproduced it.

## Symptom

A transaction rewrote a file of mode 0600 in place, and another changed the mode to 0644. The first got a conflict for that file.
Its `--rebase` then published the new content with 0644, and needed no `--keep-modes`.

## Cause

The work log holds a mode only if the command has set one, so the file takes that of the new base.

## Fix

A rebase gives a file that was written in place the intersection of its modes in both revisions. A private one also keeps its owner and group,
unless the old revision has expired: an ordinary user's work log does not hold the real ones. A review found that the file then took
the new ones silently. That now needs `--force`, unless they equal those in the log.

## Failed attempts

A prototype recorded the mode at the first write. By its logic a rebase would undo a colleague's `chmod 600`, and work that 0.4.0 has kept
would still be widened.

## Cost

The plain intersection also dropped a colleague's `chmod +x` (K32). Now each class that can read the file in both revisions gets the new write and
execute bits. A new set-ID bit [needs a decision](rebase-drops-set-id-bit.md). `test_rebase_keeps_a_new_execute_bit_for_readers` shows it.

## Tests

The tests of rebases in `tests/test_transaction_privacy.py`.
