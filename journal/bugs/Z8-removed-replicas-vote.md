# Z8: Removed replicas still claimed to be voters

## Found

A model found it.

## Symptom

A mount that had lost its cache took the old revision of removed, lagging replicas, which still sent `Zenith-Quorum`.

## Cause

An admission lasted as long as the process, whatever list the replica stored afterwards.

## Fix

`Membership` keeps the list of the admission. A replica sends the header only while it stores that list, and stops being a voter once another
list is established. The origin admits the members of the new list again.

A removed replica that receives no record cannot know of its removal. So a mount counts no votes: it waits for every replica that is not known
to fail, and warns a tagged job if one has not answered. Replicas keep sending the headers, for released mounts.

## Failed attempts

In 0.4.0 each vote named its list, and a mount added up only the votes of one list. But `--force-recovery` can remove a majority that never
learns of it, and that cannot tell this from an outage of the origin.

Ending the admission at the first record of the new list would leave an interrupted change without a majority of voters,
so that one dead replica would force `--force-recovery`.

## Cost

An unresponsive replica delays a new mount by 3 s instead of 250 ms. While any replica is down, tagged jobs and `zenith switch` get a warning.
A mount that reaches only removed replicas still starts on their revision, as it does on any lagging replica.

## Tests

`test_removed_replica_claims_no_quorum` and `test_interrupted_change_of_the_list_keeps_the_previous_voters` in tests/test_replica_list.py. Both
scripts pass. The model has no lists.
`test_replica_that_missed_its_removal_forms_no_quorum_with_the_new_list` covers the unreachable replica.

`test_replica_that_was_removed_by_force_forms_no_quorum` covers the forced removal.
