# Imports lack links and attributes after `upgrade-format`

**Found.** By two models that tested the import.

**Symptom.** Unchanged catalogs kept separate files and no attributes, also those of a checkpoint from before the upgrade.

**Cause.** [The first fix](import-ignores-format-upgrade.md) covered neither checkpoints, nor an unchanged old repository, nor the imports of 0.5.0, which name
no format.

**Fix.** Every import and checkpoint records its format version. A checkpoint of another version is discarded. An import of a lower or unknown one is repeated,
with all catalogs and without downloading content.

**Tests.** `test_format_upgrade_needs_no_new_revision_and_discards_checkpoints`.

**Cost.** The first import after an upgrade from 0.5.0 downloads every catalog once.
