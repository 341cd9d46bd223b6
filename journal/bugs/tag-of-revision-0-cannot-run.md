# No job could start on a tag of revision 0

**Found.** By a model that tested the operators' tools.

**Symptom.** `zenith exec --tag` failed with `EIO`.

**Cause.** `TagFollower` took the number 0 for no revision, and never stepped to it.

**Fix.** Its first step may lead to revision 0.

**Tests.** `test_job_starts_on_a_tag_of_revision_0`.
