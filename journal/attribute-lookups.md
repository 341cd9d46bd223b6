# Reading extended attributes during a publish

**Problem.** On 32 idle cores, an unchanged publish of 237,500 files took 3.68 s and 25.1 CPU s, against 2.88 s and 13.8 CPU s for 0.4.0 (medians of three alternating runs).
A profile showed the cause. Each file's ACL is read through `/proc/self/fd/N/NAME`, and listing its `user.*` attributes had added a second such lookup. The two were 26% of the samples on a loaded machine.

| Option | Outcome |
|---|---|
| List the names first, and read the ACL only if it is listed | One call on every kernel, but `xattr(7)` lets a file system omit names, and a missed ACL publishes a private file. Not built. |
| Open each file, and use the calls on descriptors | Opening an excluded file can recall it from tape or download it. Not built. |
| Use the source's own path | It may exceed `PATH_MAX`, and a transaction's directory has none. Not built. |
| **`getxattrat` and `listxattrat`, where the kernel has them (6.13)** | The same results without `/proc`. Older kernels keep both lookups. |

With 60,000 files on a machine with a load of 200, system time fell from 1.55-1.63 s to 1.00-1.26 s (three alternating runs). The contention of idle cores is absent there.
