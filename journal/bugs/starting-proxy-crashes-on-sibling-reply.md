# A starting proxy crashed if a sibling answered quickly

## Found

By one failure of `test_an_emptied_and_an_added_proxy_fill_from_their_siblings` at a load of 100. The proxy had logged nothing, and the kernel's log had the address of its segmentation fault.

## Symptom

A proxy with `--sibling` ended with SIGSEGV before it listened.

## Cause

`SiblingFollower` polls from its constructor on. A reply names the sibling's upstreams, whose manifests then reached the trace cache, a member that was constructed later.

## Fix

The follower is constructed after everything that its replies can reach.

## Tests

`test_sibling_that_answers_during_a_slow_start_causes_no_crash` in tests/test_siblings.py holds the start for a second, and gives the same fault without the fix. The program of 0.5.0 passed it in one run.
