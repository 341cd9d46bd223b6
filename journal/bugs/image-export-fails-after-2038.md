# A time from 2038 on failed a SquashFS export

## Found

A model, while testing the connectors.

## Symptom

One file dated 2040 made `mksquashfs` abort, although the manual promises times up to 2106.

## Cause

libarchive writes such a time as a pax record without a fraction, which `mksquashfs` 4.5 to 4.7 rejects.

## Fix

The export [writes the image itself](../exports.md).

## Tests

`test_image_keeps_a_time_after_2038` in tests/test_export_files.py.
