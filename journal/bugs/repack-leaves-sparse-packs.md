# `repack` left packs sparse if the removed files were compressed already

**Found.** By a model that tested the life cycle of stored data.

**Symptom.** After the removal of `.gz` files that lay between text files, `repack` replaced nothing, and left 4.5 times the compressed content.

**Cause.** The used part of a block was estimated from its uncompressed bytes.

**Fix.** Where it can change the decision, `repack` downloads up to 64 partly used blocks, and compresses their used ranges. The compactor does the same before it copies a block whole. The report of `gc` still counts only whole blocks as dead space.

**Tests.** `test_removed_files_that_were_compressed_already_leave_the_packs`.
