# N4801: A transaction's `--exclude` that starts above its directory matches nothing

## Found

A model noticed it, and another reproduced it.

## Symptom

A transaction on the repository's `/sw/v1`, named as `v1` from its parent, exited with 0 and published `token` despite
`--exclude /sw/v1/token` or `--exclude v1/token`. A plain `zenith publish` did the same.

## Cause

A pattern starts at the transaction's directory, whereas the paths of other options start at the repository's root.
[N4502](N4502-exclude-with-mount-path.md) refuses only absolute local paths.

## Fix

A pattern with a slash before its end must match in at least one source of the command, unless it starts with `./` or `*`. Otherwise the
command is refused before any upload, and a transaction keeps its work. A pattern below a directory that is omitted anyway counts as matched.

## Failed attempts

None was built.

## Cost

A pattern for a path that may be absent needs `./`.

## Tests

`test_exclude_pattern_that_starts_above_the_directory_leaks_nothing` in `tests/test_transaction_privacy.py`, and
`test_exclude_path_that_matches_nothing_is_refused` in `tests/test_publish_guards.py`.
