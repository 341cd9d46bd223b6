# The live tree of a mounted store stopped following its exports

## Found

A model, while testing the system's limits.

## Symptom

A program had read the previous nightly build. A later revision changed that build and moved `latest`, and every switch failed with "outside the
export".

## Cause

The plan looked up the known names of each changed directory in the new revision, whose catalog of the previous build was not exported.

## Fix

A name whose new catalog is outside the export counts as replaced, also if it was absent, and so does all that is known below it. It gives `EIO` after
the switch.

## Tests

`test_live_tree_switches_when_a_directory_in_use_leaves_the_export` in tests/test_export_store.py.
