# A storm of job starts exceeded the memory budget

**Found by** a model, from the code.

**How it showed.** 256 jobs each read their own incompressible file of 3 MiB from a fast source. The mount took 377 to 435 MiB, and the kernel killed four daemons under a limit of 192 MiB.

**Cause.** Only the link's rate limited downloads on demand, and nothing limited the responses that waited for verification or for their reads.

**Fix.** Every response buffer counts against one limit until its last holder frees it. The download window is at most what that limit leaves. Four transfers can always run, so a read that holds some of its blocks still gets the others. The same storm takes 260 MiB, and 87 under a limit of 128.

**Tests.** `LinkSchedulerTest.FewTransfersRunWhileResponsesUseAllTheirMemory` and `MountServerTest.ResponsesHaveAShareOfTheMemoryBudget`.
