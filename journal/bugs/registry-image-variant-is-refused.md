# `--platform` could not select a variant that only a registry's index states

**Found.** By a model that tested ingestion.

**Symptom.** `linux/amd64/v2` was refused after the download.

**Cause.** skopeo's layout lacks the index's platform, and the publisher selected again with the variant.

**Fix.** If the registry's index lists the variant, the second selection omits it.

**Tests.** `test_variant_that_only_the_index_states_can_be_selected`.
