# An import reopens its top directory

**Found.** By a model that tested ingestion.

**Symptom.** A transaction gave the path mode 0750. The next import restored 0755, and exited with 0.

**Cause.** The comparison with the last import skipped the top entry.

**Fix.** One comparison covers every entry and attribute. A first import replaces an empty directory only if all users can read it.

**Tests.** `test_change_of_another_command_is_refused_or_undone` and `test_first_import_does_not_open_an_empty_private_directory`.
