# The symlink guard missed absolute links

**Found.** By a model that tested the operators' tools.

**Symptom.** `rm app/v1` broke `views/production -> /sw/app/v1`, and `rm x/v6` a link to `/mnt/repo/x/v6/share/x`, without a refusal.

**Cause.** The mount point is unknown. Only suffixes that start with the link's own top directory were tried, and any match passed, including the final `x`.

**Fix.** Every suffix behind a mount point is tried. A link is broken if the change leaves only a shorter suffix than matched before. The search also ignored every failure to read a catalog; now it skips only an absent or corrupt one.

**Tests.** `test_removing_the_target_of_a_link_needs_force`, `test_shorter_reading_of_an_absolute_target_does_not_replace_the_lost_one`, `test_link_to_a_system_directory_protects_no_path_of_that_name`, `LinkIndexTest.FailsIfTheDiskCannotReadACatalog`.
