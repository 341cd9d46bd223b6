# An empty value of a variant symlink counts as unset

**Found.** By a model that compared the code with the source of CernVM-FS.

**Symptom.** With `--variant SUFFIX=`, `lib$(SUFFIX:-64)` gave `lib64` and `lib$(SUFFIX)` dangled. CernVM-FS gives `lib` for both.

**Cause.** The expansion followed the shell.

**Fix.** An empty value is a value, unless it would make the target empty or absolute. An unset variable without a default [still
dangles](../variant-symlinks.md), which leads nowhere else.

**Tests.** `test_targets_follow_only_the_mount_options`.
