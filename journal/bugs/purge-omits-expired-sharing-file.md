# A purge omitted a sharing file whose revision expired meanwhile

**Symptom.** A purge exited with 0 and named no other file, although its new pack kept the secret's bytes for an archive that shared them.

**Cause.** The rounds of a purge keep every byte that any of their manifests uses, but the report named only the files of the last one. An expiry of revisions between two rounds thus hid the reason why the bytes stayed.

**Fix.** The report has the sharing files of all rounds. Dropping the bytes instead would have restarted the rewrite, and failed the jobs that still run on the expired revision.
A second purge with `--content` removes them.

**Test.** `PurgeBuilderTest.ReportsASharingFileWhoseRevisionExpiresMeanwhile`.
