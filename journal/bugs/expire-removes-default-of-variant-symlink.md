# `expire` and `rm` removed the default of a variant symlink

## Found

A model, while testing the life cycle of stored data.

## Symptom

With `selected -> build-$(BUILD:-1)`, `expire --allow broken-symlink` removed `build-1`. `rm` and a publish did so without any refusal.

## Cause

`expire` had its own parser of defaults, which took a default for a whole name. The other guards stopped at the first variable.

## Fix

Mounts and guards share `ExpandVariantTarget`, and the guards also resolve each link with its defaults.

## Tests

`test_default_that_is_a_part_of_the_name_is_spared` and `test_variable_below_a_default_is_refused` in tests/test_expire.py.
`test_no_command_removes_the_default_of_a_variant_symlink` in tests/test_guards_of_all_commands.py.
