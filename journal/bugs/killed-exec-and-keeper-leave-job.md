# A job's children and its mount outlived `zenith exec` and its keeper

## Found

A model, by reading the code.

## Symptom

After `SIGKILL` to both processes, the mount's processes and the job's children stayed for good.

## Cause

Each of the two cleans up after the other, and nothing else watched either.

## Fix

The supervisor checks every second that the keeper exists. If not, it kills the processes that have the mount in another mount namespace than its own,
and ends the mount. That mount propagates nowhere, so those are the job's. It kills nothing if process 1 has the mount too, or if /proc is of another
PID namespace.

A process of the job that has left the mount behind, as in a container without it, is not found. One whose main thread has exited is found through
its other threads.

## Other options

With a PID namespace, the kernel would end the job. But the job's process IDs would differ from the scheduler's, and it would need a new /proc, which
containers often refuse.

## Tests

`test_only_the_job_ends_with_a_command_that_is_killed_with_its_keeper` and `test_orphaned_process_is_killed_although_its_main_thread_has_exited` in
tests/test_exec.py.
