# After a full disk and a restart, a proxy forgets the published replicas

## Found

A model, with `proxy_forgets_replica_move_after_full_disk`.

## Symptom

The restarted proxy knew only the removed replica, and every uncached read gave `EIO`.

## Cause

A failed write was repeated only for the next key list.

## Fix

`BackgroundWriter` repeats a failed write every second, and once more at the end.

## Tests

`test_proxy_records_the_replicas_once_it_can_write_again` and `BackgroundWriterTest.RepeatsAFailedWrite`.

## Cost

None.
