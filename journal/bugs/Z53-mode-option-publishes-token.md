# Z53: A mode option publishes an image's tokens

## Found

A model, while testing publishers.

## Symptom

`--keep-modes` and `--world-readable` published the credentials in `Env` without a warning.

## Cause

Credentials were deliberately treated as private files, although the manual made no such exception.

## Fix

They are always omitted.

[Z126](Z126-image-settings-are-guessed.md) has replaced these rules: the publisher keeps or omits each setting by name.

## Failed attempts

None.

## Cost

No option publishes such a variable. A job must set it itself.

## Tests

`tests/test_image_settings.py`.
