# Z124: A job that fills a shared task limit ends the mount

## Found

A model, with a mount and a job in one cgroup of 200 tasks.

## Symptom

The daemon aborted, the supervisor unmounted, and the paths gave `ENOENT`.

## Cause

Pools started threads on demand, and `std::thread` throws on `EAGAIN`. The supervisor took a failed `fork` as final.

## Fix

One mechanism, `base/thread_shortage`, serves the mount and the three servers:

- A pool starts one thread when it is created. Further ones are optional, as are those of `RunInParallel`, the request readers, the broker
  and the preload process. `TaskPool` now consists of one such pool for each kind of task.
- After a failed start, a monitor thread logs the cause, makes pools retry, and ends their idle threads. Without the retry, a task that waits
  for a queued one could hang after the shortage. Without the exits, a process could fill its own limit for good.
- Every other start waits. The linker wraps `pthread_create`, which also covers later code.
- The supervisor and the daemon repeat their forks. A mount that has never been usable fails instead, and names the limit.

## Failed attempts

The first test expected a switch of the live tree during the shortage. Invalidations need a child process, so the switch fails, is reported
and is repeated later. New jobs get the new revision meanwhile.

Catching the exception at each start was rejected: most of those threads have no error path, and a new one would bring the bug back.

## Cost

Each pool has an idle thread. In sanitizer builds libstdc++ is shared, so the wrapper does not apply there.

## Tests

`tests/test_task_limits.py` and `ThreadShortageTest`.
