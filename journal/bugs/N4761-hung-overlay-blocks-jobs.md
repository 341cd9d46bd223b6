# N4761: An unrelated overlay with a hung layer blocks job starts

## Found

A model found it, in a review of the fix for N607.

## Symptom

No job or step started beside an overlay whose lower filesystem did not answer.

## Cause

The probe's lookup goes to every layer.

## Fix

The probe has a timeout of 10 s. The job is then refused, with the overlay's name and the remedy. So it is after any error of the probe but
`ENOENT`, because the kernel stops at the first layer that fails, and a live one may follow it.

## Failed attempts

In 0.4.0, the job started with a warning after the timeout, and silently after an error. It could later read a live layer that the mount table
names by a relative path.

## Cost

A hung or dead overlay that users can reach takes the worker out of service, even if it has no layer in a Zenith mount.

## Tests

`test_job_is_refused_while_a_layer_of_an_overlay_hangs` and `test_job_is_refused_beside_an_overlay_with_a_dead_layer`.
