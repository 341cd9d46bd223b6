# Z126: An image loses ordinary variables, and keeps a password

## Found

A model, in a design review.

## Symptom

A publish exited with 0, omitted `SORT_KEY=name`, `AUTH=none` and `PAD_TOKEN=[PAD]`, and kept `DB_PASSWORD=/hunter2`.

## Cause

The publisher decided from each value. It took paths and Booleans for settings, counted vowels and changes of case to find generated keys,
and knew some public passwords. Each earlier error had added such a rule.

## Fix

Nothing is omitted unless `--omit-setting` names it. A suspect name is refused, whatever its value, until that option or `--keep-setting`
names it. The rules for paths, Booleans, numbers, public values and generated text are deleted. The refusal belongs to the generated files, so
excluding `/.singularity.d` still needs no other option. A name to omit that no image has is refused, because a typing error would publish the
secret.

Four exact forms inside a value also cause the refusal: an assignment to a suspect name, a PEM private key, a service's token prefix, and the
user information of a URL. No value ever lifts a refusal.

A review found that 0.4.0 had omitted the tokens of several common services only because they looked generated, so they were now published.
Their prefixes are listed too: Hugging Face, npm, Docker, AWS, Google, `sk-` and JSON Web Tokens. A prefix that ordinary words share, as in
`hf_cache`, counts only with a token of the service's length.

## Failed attempts

None was built. Checking names alone was considered, but would publish the password in a `PIP_INDEX_URL` or `Entrypoint`, which 0.4.0 omitted.

## Cost

An image with suspect names needs one option for each.

## Generated tokens

That fix published a generated token without a known prefix under an ordinary name, which 0.4.0 had omitted. No rule can separate it from a public identifier,
but a refusal need not: a value with 20 random letters of both cases, or a hexadecimal one of 32 digits whose name declares no checksum, is refused too.
A tester found that 6% of 32 random letters and digits passed, 24% of 32 letters, and every hexadecimal token with a prefix. Long values now also count by their share of
capitals, and hexadecimal words inside a value count too. A false match costs one `--keep-setting`, and never changes what is published.

## Tests

`tests/test_image_settings.py`.
