# A rebase silently drops another publish's set-ID bit

**Found.** By a model that reviewed the known issues, as a part of K32.

**Symptom.** A transaction writes a file in place, another publish runs `chmod u+s` on it, and `--rebase` exits with 0 and publishes the file without the bit.

**Cause.** A file that was written in place gets only the set-ID bits that it has in both revisions.

**Fix.** The rebase names the file, keeps the work, and needs `--allow rebase-overwrite`. Its command can set the bit again. Keeping the bit was rejected, since it would give
privileges to content that the bit's author has never seen.

**Cost.** That refusal. A bit that both revisions have is kept as before.

**Tests.** `test_rebase_drops_no_new_set_id_bit_silently`.
