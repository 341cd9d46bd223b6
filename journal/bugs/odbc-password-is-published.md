# An image's ODBC password was published

## Found

A model, while testing the refusal of image settings.

## Symptom

A setting with `DSN=db;PWD=secret` or `Password = secret` was published without a refusal.

## Cause

`PWD` counted as the working directory inside a value too, and a space before `=` hid an assignment.

## Fix

Only the setting `PWD` with an absolute path is exempt. A space before `=` is ignored.

## Tests

`test_each_suspect_setting_is_kept_or_omitted_by_name` in tests/test_image_settings.py.
