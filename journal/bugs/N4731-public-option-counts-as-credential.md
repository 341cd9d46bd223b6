# N4731: An image without a secret loses its command or a variable

## Found

A model, while reviewing the fix of N4110.

## Symptom

A command or variable with `--eos_token=</s>`, `-DMAX_TOKEN=4096` or a backquoted command after `TOKEN=` was omitted with a warning.

## Cause

After a name like that of a secret, only a flag, a path or a value with a leading `$` counted as public.

## Fix

So do a backquoted command, a token in angle or square brackets, a number after `MAX_TOKEN`, and the JDK's default trust store password.
Other numbers stay private, since `--token=123456` can be a secret.

[Z126](Z126-image-settings-are-guessed.md) has replaced these rules: the publisher keeps or omits each setting by name.

## Failed attempts

None.

## Cost

A secret token in such brackets is published. Other public values, as in `--pad-token=pad`, are still omitted, as the manual says.

## Tests

`tests/test_image_settings.py`.
