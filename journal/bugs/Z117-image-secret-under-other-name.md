# Z117: A secret in an image's Env passes under most names

## Found

A model, in journal/caveat-review.md. The test below reproduced it.

## Symptom

`GITHUB_PAT`, `STRIPE_KEY` and `SECRET_KEY_BASE` were published.

## Cause

Only twelve endings of a name counted.

## Fix

`IsCredential` also matches such words inside a name, short last words such as `KEY` and `PAT`, the prefixes of well-known tokens, private
keys, and text that looks generated. No rule can be complete: `DEPLOY=hunter2` has the same form as `USER=builder`, and omitting all of
`Env` breaks every image that needs its `PATH`.

[Z126](Z126-image-settings-are-guessed.md) has replaced these rules: the publisher keeps or omits each setting by name.

## Failed attempts

None.

## Cost

A setting such as `SORT_KEY=name` is omitted too, with a warning.

## Tests

`tests/test_image_settings.py`.
