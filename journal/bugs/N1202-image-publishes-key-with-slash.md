# N1202: An image publishes a key that starts with a slash

## Found

A model, while reviewing earlier fixes.

## Symptom

`AWS_SECRET_ACCESS_KEY=/k7/rXUtn...` was published. So was every token of 20 to 31 characters under a plain name.

## Cause

The fix of N705 took any value with a top directory in small letters for a path. It also raised the minimum length of generated text, and
lengthened the test's token to match.

## Fix

A path with capitals needs a standard top directory, or punctuation that Base64 lacks. Generated text has its earlier limits again, 20
characters and 40% changes of class, unless camel-case words make up 40% of it.

[Z126](Z126-image-settings-are-guessed.md) has replaced these rules: the publisher keeps or omits each setting by name.

## Failed attempts

None.

## Cost

Under a credential's name, a path such as `/grid/Key` is omitted, as in 0.3.0. The test for generated text is a heuristic, and misses some
tokens under plain names.

## Tests

`tests/test_image_settings.py`.
