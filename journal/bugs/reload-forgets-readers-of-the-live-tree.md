# A new daemon does not know which threads use the live tree

**Found.** As a lead, by a model that tested the worker's limits: a switch that had waited for a thread was committed just after a kill of the daemon.

**Symptom.** None was found. A walk that is stalled across a reload was suspected of spanning two revisions.

**Cause.** `DirectoryGate` keeps its readers in the daemon's memory.

**Fix.** None. A new daemon assumes that any thread may be in a walk, so the next switch tracks them all. The gate only spares such a thread
[the `ENOMEM`](Z38-walk-ends-at-added-directory.md) at an added directory, which one that has sent no request can get anyway.

**Tests.** `test_walk_that_sleeps_in_other_file_systems_is_restarted_and_postpones_a_switch` passed with a reload added during the walk, also on the earlier
program. It takes 32 s, so that variant was not kept.
