# N4110: An image's token is published inside a URL, an option or a label

## Found

A model, while testing images.

## Symptom

A token in `https://TOKEN@host`, `-Dtoken=TOKEN`, `Authorization: Bearer TOKEN` or `?password=TOKEN` was published without a warning. So was
any credential in a label or a command.

## Cause

Known prefixes counted only at the start of a value, a value with a space or colon was not searched, and only `Env` was filtered.

## Fix

`ContainsCredential` searches the whole text. Labels are filtered like variables, and a command with such a credential is omitted.

[Z126](Z126-image-settings-are-guessed.md) has replaced these rules: the publisher keeps or omits each setting by name.

## Failed attempts

None.

## Cost

A variable is omitted whole, with its other options. An image whose `Entrypoint` is omitted has no runscript.

## Tests

`tests/test_image_settings.py`.
