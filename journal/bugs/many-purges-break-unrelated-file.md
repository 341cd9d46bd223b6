# 1,025 purges in one pack break its other files

## Found

A model, with the script `many_purges_break_unrelated_file`.

## Symptom

After 1,030 purges of files in one pack, a `--tag` mount gave `EIO` for a file that was not purged.

## Cause

Each purge adds one step to the relocation of the pack's other blocks, and `RelocateExtent` stopped after 1,024.

## Fix

It follows the chain to its end, and stops only at a cycle. The purge list bounds the steps.

## Tests

`PurgeListTest`.
