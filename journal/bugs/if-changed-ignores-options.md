# `publish docker://IMAGE --if-changed` ignored new options

## Found

A model's review.

## Symptom

After `--omit-setting` was added to a CI job, the command said that nothing had changed, and the secret stayed published.

## Cause

It compared only the digest and the platform.

## Fix

The recorded source also has a hash of the options that decide the content, unless those are the defaults.

## Tests

`test_if_changed_applies_other_options_to_an_unchanged_image`.
