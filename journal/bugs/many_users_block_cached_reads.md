# In an outage, the read-ahead of four users blocked every cached read

**Found by** a model, from the code.

**How it showed.** Eight pinned jobs of four users advised `POSIX_FADV_WILLNEED` for uncached files during an outage. 4,096 requests were pending, and a fifth user's read of a cached file waited until the jobs were killed.

**Cause.** A user's queue was limited by what the other users held, and not by what was free. A user who had filled its share early could thus still queue more, and the sum reached the kernel's `max_background`.

**Fix.** Both limits of `UserBacklog` follow what all users' `READ`s leave of three quarters of the background requests. Of the last quarter, a user gets a sixty-fourth of what is free, and at least one request. A user alone has the same limits as before.

**What remains.** A `READ` of one page may be a thread's synchronous read, so the last one of each thread is never refused. Over 4,000 threads that each wait for an uncached file of one page can still take all background requests.

**Test.** `UserBacklogTest.UsersLeaveBackgroundRequestsFreeInAnyOrderOfArrival`.
