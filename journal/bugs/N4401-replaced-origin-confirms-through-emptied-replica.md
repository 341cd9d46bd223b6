# N4401: A replaced origin confirmed publishes through a replica that had lost its disk

## Found

A model found it among the fault assumptions of docs/replication.md. It had no script.

## Symptom

A second origin had taken over two of three replicas. One of those returned empty, and the first origin confirmed a publish through it and the
third. The second origin superseded that publish.

## Cause

A replica's epoch record is all that fences an origin. An empty replica accepts any epoch, and then counted as evidence that no successor exists.

## Fix

The origin counts a stale replica only if that process answered during its recovery, or once all replicas have answered without a later epoch.
A replica that catches up applies the same rule, since it would otherwise stop being stale.

If every replica that stored the successor's epoch loses its disk, the old origin sees exactly what it would see without a successor. So while a
majority are unverified, none of them counts. The operator's restart of the origin declares that it has no successor. Such replicas still serve,
so jobs keep starting.

A replica that is rolled back to a snapshot does not know that it is unverified. So the rule now applies to every restarted replica, unless its record matches a
witness in shared memory. Only an admitted replica writes the witness, or a second restart would conceal the first one's rollback.

The same rollback can withdraw the acknowledgement of a proposal before the last one arrives, so that a majority never holds it at once. Recovery therefore reads
the statuses again, and counts only the same processes. That replaces the rule that an unverified replica's acknowledgement needs those of all others.

## Failed attempts

The first version counted replicas that had answered during the recovery towards that majority, although they cannot have forgotten a successor.
Recovery also recorded only the processes that answered its first queries. A new replica is unverified, so one that answered late in a change of
the list would have needed a second restart. Recovery now records every answer.

The second version also exempted the replicas that answered when a running origin recovered from a lost object. That origin then confirmed
through an unverified majority, although no operator had restarted it. Only the first recovery of a process exempts replicas now
(`test_recovery_from_a_lost_object_does_not_replace_the_restart_of_the_origin`).

Applying the rule to every restart, without the witness, stopped all confirmations whenever a replica's process restarted while another was down. Eighteen
cluster tests relied on that, and all pass unchanged with the witness. A lease, during which replicas refuse a successor, would have covered short reboots too, but
makes safety depend on clocks, which a paused virtual machine stops.

## Cost

With one of three replicas down and another emptied or rebooted, no publish is confirmed until the first returns, or the origin is restarted with
`--force-recovery`. After a majority, or the only replica, have lost their disks, the origin needs a restart. So does a new repository whose
replicas restart between the origin's recovery and their first admission.

## Tests

`test_replaced_origin_confirms_nothing_through_an_emptied_replica` and `test_emptied_replica_confirms_once_no_successor_can_exist` in
tests/test_catch_up.py. Two tests had required such a confirmation while the third replica was absent:
`test_replica_of_another_repository_counts_as_absent` now forces it, and `test_published_list_does_not_affect_confirmation` stops that replica later.

`test_replaced_origin_confirms_nothing_after_most_replicas_have_lost_their_disks` and
`test_emptied_majority_serves_but_confirms_only_after_a_restart_of_the_origin` cover the majority. The fault runs restart the origin when it
asks for that after two replicas have lost their disks.

`test_replaced_origin_confirms_nothing_through_a_snapshot` and `ModelCheckTest.IsSafeIfASnapshotLacksTheSuccessor` cover the rollback. The mutant `N4401` shows that the
model checker finds the loss without the rule.
