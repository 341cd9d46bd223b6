# An import never added links and attributes after a format upgrade

**Symptom.** An import into format version 1 advised `zenith upgrade-format`. After that, later imports still showed hard links as separate files, and
no attributes, in every nested catalog that had not changed.

**Cause.** The import reuses the whole tree of an unchanged nested catalog.

**Fix.** The message of an import records format version 1. The first import after the upgrade then reads every catalog, and still reuses all content.

**Test.** `test_first_import_after_a_format_upgrade_adds_all_links_and_attributes`.
