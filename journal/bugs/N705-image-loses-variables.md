# N705: An image loses ordinary variables

## Found

A model, while reviewing the fix of Z117.

## Symptom

`CAMPAIGN=RunIISummer20UL18MiniAODv2` and `X509_USER_KEY=/opt/CMS/userkey.pem` were omitted.

## Cause

Camel-case names of 20 characters looked generated, and no value with a capital letter was a path.

## Fix

Generated text needs 32 characters, of which every second changes the class. A path needs only a top directory without capitals.

[Z126](Z126-image-settings-are-guessed.md) has replaced these rules: the publisher keeps or omits each setting by name.

## Failed attempts

None.

## Cost

Shorter tokens under plain names pass, unless they have a known prefix.

## Tests

`tests/test_image_settings.py`.
