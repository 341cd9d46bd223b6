# The symlink guard missed distant links when `latest` moved

**Found.** By a model that tested the operators' tools.

**Symptom.** A link through `app/latest` lost its file when that moved, or when its release became a symlink.

**Cause.** Only a removal started the search for distant links.

**Fix.** So does an entry that gets another type, and a moved symlink that led to a directory. Moving `latest` now costs the search of a removal.

**Tests.** `test_distant_link_is_protected_from_a_new_symlink_on_its_path`.
