# The escapes of `tar` stay in the names of attributes

**Found.** By a model that tested ingestion.

**Symptom.** `user.arch=x86_64` was published as `user.arch%3Dx86_64`. From bsdtar, such a name appeared twice.

**Cause.** libarchive does not decode the names of `SCHILY.xattr` records.

**Fix.** If a name has `%`, the publisher reads those records itself. It decodes `%3D` and `%25` as GNU tar does, and every escape if bsdtar's second record exists.

**Tests.** `test_escaped_attribute_names_of_an_archive_are_decoded`.
