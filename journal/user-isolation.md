# One user must not stall a mount

## The problem

A user's jobs asked for a mistyped tag and were killed. Each request still slept 1.2 s in a pool of six threads that all users shared,
and kept its journal slot. After 17,000 requests the journal was full, the reader threads waited in turn, and the whole mount hung.

## What users shared

| Resource | Now | Alternative |
|---|---|---|
| The 16,384 journal slots | A user may hold a quarter as many as are free: 3,276 alone. Beyond that, a request is refused, and no reader waits | A fixed quota: five users would fill the journal |
| The pools for commands, revision lookups and continuations | Each user with tasks leases a pool. Tasks of cancelled requests return at once | One pool with fair queues: a task can sleep for seconds, so it would also need a limit of threads per user |
| The limiter of manifest requests | One per user | Kept shared at first. A job with a new tag would then wait 1.2 s for another user's typing errors, and in an outage for that user's refresh |
| The kernel's 4,096 background requests | 2,048 active READs per user, 512 queued, and then read-ahead is refused | See below |

One thread can use up the background requests with `posix_fadvise` during an outage. Three designs were rejected before they were built:

- Raising `max_background`: the kernel's queue is FIFO, so each request of another user would wait behind a longer one.
- Refusing every READ beyond a quota: a READ of one page may be read-ahead or not, so a program that advises many small files and
  then reads one would get `EIO`.
- Cancelling older READs to make room: their fetches have started, so nothing would bound the fetcher's queue.

A queued READ has started nothing. If its thread sends another, it cannot be waiting for the first, which is therefore safe to refuse.

Fixed limits passed on a large machine and failed in a virtual machine with 4 GiB. The daemon answers INIT without privileges, so the
kernel silently lowers `max_background` to `max_user_bgreq`, which depends on the memory. The limits now follow that parameter.

A refusal is not reported as an I/O error, or a user could get the worker drained. It is `ENOMEM`, because the kernel takes any other
error of a revalidating LOOKUP as a reason to detach the mounts below that name.

## Results

The slowest of four runs of `zenith run -- cat` of a file in the disk cache, while another user's threads repeat a request.
One run each, on a shared machine at a load average of 70 to 230 on 32 cores.

| The other user | Plain | `--revision` | `--tag` |
|---|---|---|---|
| 4,000 threads ask for unknown tags | 0.02 s | 0.02 s | 0.03 s |
| 1,000 do so and are stopped | 0.04 s | 0.04 s | 0.03 s |
| 500 ask for an existing tag | 0.04 s | 0.04 s | 0.03 s |
| 1,000 ask for the status | 0.03 s | 0.03 s | 0.03 s |
| 2,000 look up unknown revisions | 0.13 s | 0.08 s | 0.13 s |
| The same in an outage | 0.07 s | 0.05 s | |
| 4 advise 100 MB page by page in an outage | 0.04 s | 0.05 s | |
| 4,000 read with `O_DIRECT` in an outage | 0.03 s | 0.03 s | |
| 8 drop and advise a cached file of 100 MB | 0.39 s | 1.01 s | 0.27 s |

The last row was measured with a shared pool for continuations, which then became per user too: 0.12, 0.07 and 0.07 s, and at most
0.19 s on two cores. The kernel's queue and the disk threads remain FIFO.

One variant still fails. `mkdir` locks a directory exclusively while it looks the name up, even on a read-only mount, and the daemon
cannot tell that LOOKUP from another. With 200 threads that created names in `.zenith/revisions` during an outage, the run did not
end within 100 s. With the origin up, a job start took 0.33 s.

The first measurements of commands were void: Python's `fcntl.ioctl` holds the interpreter lock for a large
argument, so only one request was ever pending.

## The kernel's request timeout

With `fs.fuse.default_request_timeout`, the kernel aborted the connection while a pinned job waited out an outage. INIT cannot turn
the timeout off, so it asks for 65,535 s. It does so only if a default is set, since otherwise a paused daemon may pause for ever.
`max_request_timeout` cannot be overridden, so the monitor fails a request first. The limit is kept in the shared state, because the
sysctl may change after INIT. A replayed request's age starts again, so a restart during such a wait can still miss the limit.

## The log line of a slow job

The monitor already wakes every 200 ms while requests wait, so it samples them, and a request pays nothing. Timing each request would be exact, but
needs its job's identity from `/proc` before the reply. The byte counts are the whole mount's, since a fetch serves several jobs.
