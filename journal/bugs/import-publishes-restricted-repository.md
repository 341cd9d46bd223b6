# A restricted repository is imported as a public one

**Found.** By a model that tested ingestion.

**Symptom.** A repository with the property `voms_authz` was imported without a warning, and any user read it.

**Cause.** The import skips the checks for private content, and read no property but the schema.

**Fix.** Each revision with that property needs `--allow restricted-repository`. The search for the same mistake found that a dropped POSIX ACL gave its mask to
the owning group; the mode is now restricted as in a publish.

**Tests.** `test_restricted_repository_needs_its_rule` and `test_group_does_not_get_the_mask_of_a_dropped_acl`.

The first version checked each revision just before its import, so a tagged one from before the restriction was published. The newest is now checked first.
`test_import_whose_first_revision_is_lost_is_not_confirmed` lost the origin at the request for that root catalog, and now does at the next catalog's.
