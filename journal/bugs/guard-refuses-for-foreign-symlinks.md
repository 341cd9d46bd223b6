# The symlink guard refused changes for links that did not depend on them

**Found.** By a model that tested a fix. No release has it.

**Symptom.** An image's link to its own `/opt/gcc/12` prevented `rm gcc/12`, and a link to `/usr/bin/python` prevented `rm python`. A release with the prefix `/sw/app/latest` prevented the move of `latest` to its successor.

**Cause.** Any suffix of an absolute target could name another top directory, and the search after a move included the release that the symlink left.

**Fix.** Such a suffix does not count after a system directory, or if an ancestor of the link has that path. A link that names a file of its own release through the moved symlink is skipped. `/usr/local/cuda` outside an image still protects a top directory `cuda`, since `/usr/local` may be the mount point.

**Tests.** `test_link_to_a_system_program_protects_no_top_directory_of_that_name`, `test_link_of_an_image_protects_only_paths_that_the_image_lacks`, `test_release_with_the_prefix_latest_does_not_hold_that_symlink`.
