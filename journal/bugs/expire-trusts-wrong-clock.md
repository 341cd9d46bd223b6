# `expire --older-than` trusted the wall clocks

## Found

A model, while testing the life cycle of stored data.

## Symptom

With the command's clock 60 days ahead, `--older-than 30d` removed releases that were seconds old. So did an origin whose clock was behind. `--older-than 30` meant 30 seconds.

## Cause

The command compared its own date with the origin's publish dates.

## Fix

`gc` and `expire` share `FindLastRevisionOfAge`, which uses the origin's run time. An mtime must be old by both machines' clocks. The option needs a unit.

## Cost

One more request. The origin's downtime keeps entries longer.

## Tests

`test_one_wrong_clock_expires_no_new_entry`, `test_age_is_the_run_time_of_the_origin` and `test_bad_arguments_change_nothing` in tests/test_expire.py.
