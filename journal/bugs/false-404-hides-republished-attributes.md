# A false status 404 hides the attributes of a file that is published again

**Found.** By a model that tested a fix. No release has it.

**Symptom.** A file was purged with its attributes, and published again with the same catalog. If every source answers 404 for that catalog, the live tree shows the file without attributes, also after the fault.

**Cause.** `ExtentRelocator::RelocateCatalog` takes the 404 for a deletion by `gc`, and loads the redacted copy.

**Fix.** The use of that copy is undone. Only a tree from before the purge may use it, but catalogs are loaded and cached without their revision. So [a mount on a tag fails](republish-breaks-tagged-mount.md) again in that catalog, which is no wrong answer.

**Tests.** `test_false_404_hides_no_attribute_of_a_file_that_is_published_again`.
