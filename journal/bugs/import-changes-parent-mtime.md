# A later import changed the mtime of its path's parent

**Found.** By a model that tested ingestion. No release has it.

**Symptom.** A second `import-cvmfs --path sites/old` gave `/sites` the commit's time.

**Cause.** An import removes its path and puts it again, to keep the source's mtimes. That counted as two changes of the parent's names.

**Fix.** The origin applies a removal and the next operation's put of the same path as one edit. `zenith log` still shows both, and an origin of 0.5.0 still changes the mtime.

**Tests.** `test_later_import_keeps_the_mtime_of_its_parent`.
