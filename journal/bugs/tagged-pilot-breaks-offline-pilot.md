# A pilot with `--tag` hides another's cached files

## Found

A model, testing the connectors, with `tagged_pilot_breaks_offline_pilot`.

## Symptom

In an outage, a mount without a tag started on a later revision than it had used, and its cached files gave `EIO`.

## Cause

The tagged mount advanced the shared record, but renews only the catalogs of the revision that it follows.

## Fix

Each mount has [its own records](../mount-records.md).

## Tests

`test_tagged_pilot_leaves_the_files_of_another_readable_in_an_outage`.
