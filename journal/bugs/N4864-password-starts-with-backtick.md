# N4864: An embedded password that starts with a backtick is published

## Found

A model, while reviewing the fix of N4731.

## Symptom

Such a value of `-Ddb.password` in an image's variable appeared in `oci-config.json`.

## Cause

`IsPublicValue` takes any leading backtick for a command substitution.

## Fix

A substitution needs balanced backticks.

[Z126](Z126-image-settings-are-guessed.md) has replaced these rules: the publisher keeps or omits each setting by name.

## Failed attempts

None.

## Cost

A password that looks like a whole substitution is still published.

## Tests

`tests/test_image_settings.py`.
