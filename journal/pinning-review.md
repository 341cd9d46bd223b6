# Review of the launcher and the Slurm plugin

A model that had not written the code reviewed `src/launcher`, `src/pin` and `src/slurm`. It read them, and ran the installed launcher as
an ordinary user with bad arguments on mounts of its own. No person has reviewed them.

## Privileges

It found no way for a user to gain privileges or to change the host's mounts.

| Question | Answer |
|---|---|
| Does input reach the launcher while it has user ID 0? | No. Only libc's start-up code runs before the change. Being static, the launcher must be rebuilt for a security fix in that code. |
| Can a user's own FUSE file system claim the type `fuse.zenith`? | Yes. It is then covered only with its own directories, `nosuid` and `nodev`, in the new namespace. |
| Can a path change between check and mount? | Both use one descriptor, and the mount is identified by its ID. |
| Do bad arguments get an error? | Yes: other file systems, subdirectories, `..`, relative, empty and overlong paths, symbolic and magic links, unreachable mounts, covered revisions, numbers out of range, and 1,025 mounts. |
| Can a job's environment choose what `slurmstepd` mounts? | Only the revision. Paths come from `zenith pins`, which runs with an empty environment. |

## Faults found and fixed

| Fault | Fix |
|---|---|
| The plugin parsed the standard error of `zenith pins` with its output and stopped at the first bad field. Any warning, such as one of the dynamic loader, left the job unpinned without a message. | Each line is parsed by itself. |
| A bind mount of a directory that the pinned revision lacks kept showing the live tree. One that had become a file failed the job. | It is covered with an empty directory. |
| Every bind mount got the `noexec` and `nosymfollow` flags of the first mount. | Each keeps its own. |
| A job could make `slurmstepd` wait for a minute per mount. | There is one deadline. |

## The stated limits

| Limit | Verdict |
|---|---|
| One dead mount failed every job on the node. | Fixed. Skipping the mount would expose its replacement, so the job gets an empty directory and a warning. A hung mount still makes jobs wait: it cannot be told from a slow one. job-pinning.md has the later changes. |
| Wildcard entries of autofs were not pinned. | Fixed where `trust` or `config` contains `&`, because those files list the keys. For other maps, the mount helper would have to enter the namespace of every running job, and nodes would still disagree. That was not built. |
| A job saw the live tree after `umount --lazy` under autofs, whose expiry does the `rmdir`. | Fixed where the job has pinned the whole map: its copy of the directory is private. In a map with other entries, that would break those entries. |
| An entry that failed to mount at the start of a job was later mounted unpinned. | Fixed in the same way. |
| The plugin is `required`, and derived Slurm's release from a calendar. One release off schedule would have stopped `srun` and `slurmd`. | It copies the version of the authentication or hash plugin that Slurm has loaded, and uses the formula only if there is none. `required` stays, because `optional` fails by leaving jobs unpinned. |
| `umount` fails under a pinned job, which 19ae344 allowed. | Kept. Once `umount` has succeeded, nothing prevents `rmdir`, so every autofs expiry would take the mount from running jobs. `umount --lazy` has the old effect, and the changelog says so. |
