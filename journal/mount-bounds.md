# The bounds of a mount's memory

**Problem.** A mount lives for months and serves hundreds of jobs, but its inode table only grew, and its downloads had no share of the budget.

## The inode table

Node IDs are offsets in shared memory, so no record can move. Every release since 0.1.0 follows the records as a chain, and a reload may go back to one of them.

| Option | Result |
|---|---|
| Pages of one record size, with a hole for each free page | Not built. A drop keeps up to a quarter of the inodes, scattered, and each would keep its page. An earlier version would loop at a hole. |
| Fixed records with chained names | Not built. It needs a new layout, and so a new mount on every worker. |
| Merged gaps, first fit, and truncation at the end | Chosen. The chain stays valid after every store. Memory below the last record in use is reused, but not returned. |

A drop takes from milliseconds to half a minute, while a walk adds up to 50 MB per second. So a threshold alone bounds nothing, and lookups of new names wait at one and a half times it. They resume after the drop even if it has freed nothing, since all inodes may be in use.

## Downloads

| Option | Result |
|---|---|
| A limit on the bytes of active `READ`s | Not built. In an outage those hold no memory, and would block cached reads. |
| A constant limit on the window | Not built. It misses the responses that wait for verification or for their reads. |
| Count every response buffer, and limit the window to the rest | Chosen. 256 readers of 3 MiB took 260 MiB instead of 377. |

Requests that wait at a proxy have no buffer yet and do not count, so that they cannot block others. Their responses can exceed the limit if they all arrive at once.
