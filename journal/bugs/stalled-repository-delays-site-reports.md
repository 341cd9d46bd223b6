# One repository's stalled replicas delay the site reports of all others

**Found.** By a model that read the proxy's threads. Another reproduced it.

**Symptom.** While one repository's replica held its reports, the proxy's reports for another repository waited for each 10 s timeout, and so did `zenith sites --wait`.

**Cause.** One thread sent the reports of all repositories in turn.

**Fix.** Each repository has at most one task in a pool of up to 16 threads. A report that becomes due meanwhile follows the running one.

**Cost.** One thread, and more while several repositories report at once. With 16 stalled repositories, or at the task limit, the others still wait.

**Test.** `test_stalled_reports_of_one_repository_do_not_delay_those_of_another`.
