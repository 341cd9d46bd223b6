# A second publish of a purged file broke a mount on a tag

**Found.** By a model that tested the operators' tools.

**Symptom.** After a purge, a publish of the same pack or catalog, and `gc`, other files of the tagged revision gave `EIO`.

**Cause.** That publish removes the object from the purge list, and its relocations with it.

**Fix.** They move to the list's directory `unlisted`. A worker uses them when the object cannot be loaded, or when the relocated block is cached. Retaining the pack through the revision index was rejected: a second purge would take that reference for a user of the secret. For catalogs the bug is open: the same fix [gave a wrong answer](false-404-hides-republished-attributes.md), and was undone. Workers of 0.5.0 ignore the directory, and relocations that were already removed are lost.

**Tests.** `test_mount_on_a_tag_outlasts_a_second_publish_of_a_purged_object`. The one for `a_purged_catalog` is expected to fail.
