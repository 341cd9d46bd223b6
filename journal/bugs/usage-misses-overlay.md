# `zenith usage` misses a container on overlayfs before Linux 6.5

**Found.** By a model that read the kernel's source, as A2.

**Symptom.** A container reads cached files of its image through an overlay, and `usage --unused` lists the image. On Linux 6.1 under QEMU, 15 such reads were missed, while direct reads of another release counted.

**Cause.** Those kernels open the lower files with notification disabled, so the mount's inotify watches never fire.

**Fix.** Every mount of an overlay calls `statfs` on its lower directories, which the kernel never caches. The mount counts that request as a use of the directory.

**Open.** An overlay that was mounted before the period, or on a directory above the release, leaves no evidence on those kernels. Counting it for all releases below that directory would
empty the list. The blocks of such files are not renewed either.

**Cost.** `df` of a release counts as its use.

**Tests.** `test_usage_has_the_lower_directory_of_an_overlay`.
