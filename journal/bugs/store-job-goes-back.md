# `zenith exec` on a restored store went back with another `TMPDIR`

**Found.** By a model that tested the operators' tools.

**Symptom.** A job got revision 1 after an earlier one had revision 2.

**Cause.** Jobs on a store kept no record outside their cache, on the assumption that a store never goes back.

**Fix.** The exception is deleted. Such a job now leaves the same small record in the user's state directory as any other.

**Tests.** `test_job_does_not_go_back_on_a_restored_store_with_another_cache`.
