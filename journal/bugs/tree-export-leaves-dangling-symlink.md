# The PATH of a successful export dangles

**Found.** By a model that tested the connectors.

**Symptom.** The export of a symlink to `v1/bin/../lib` exited with 0, and the link gave `ENOENT`. A variant symlink in a PATH was refused despite `--variant`.

**Cause.** A directory that `..` leaves was not exported, and targets were followed without the expansion that the export writes.

**Fix.** Trees and images get such a directory without its entries, and PATH is resolved with the export's variables.

**Tests.** `test_exported_symlink_resolves_as_on_a_mount`.
