# A drop of inodes waited for itself

**Found by** a model, from the code. No release had it.

**How it showed.** A program kept files open that a publish had replaced. After a reload with a lower memory limit, every lookup of a new name took 60 s. So it did during walks under `ulimit -f`.

**Cause.** Far over the limit, lookups of new names wait for the drop, and the drop first waits for the process that holds the cached files. That process opens a replaced file in its old pinned tree, whose names are new.

**Fix.** The holder's lookups never wait. It can still be blocked by the network or behind another lookup, so a lookup waits at most 2 s, and then also ends the wait for the holder. The files that are not open by then lose their cached pages.

**Tests.** `MountServerTest.TheFileHolderDoesNotWaitForItsOwnDrop`, `MountServerTest.ALookupDoesNotWaitForADropThatHangs` and `FileHolderTest.CancellationEndsTheWaitForTheChild`.
