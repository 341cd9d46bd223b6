# Package changes under running jobs

## Problem

Three reproductions stopped jobs: `sbatch` failed on a node that shared `/etc/slurm` but lacked the package, a downgrade left Slurm and
HTCondor naming removed files, and a user's stopped mount blocked the post-installation script for more than 90 s.

## Options

| Question | Options | Choice |
|---|---|---|
| Slurm's line | `optional`; `required` in a file of the package, which the shared configuration includes | The include. With `optional`, a plugin that fails to load leaves jobs unpinned, which is a wrong result. Slurm ignores an include that matches nothing. |
| HTCondor's `STARTER`, which had the same fault | `include ifexist` of a file of the package; of a symlink to it in the node's own `/etc` | The symlink. `condor_startd` keeps its configuration until `condor_reconfig`, which `prerm` runs while the package's files still exist, so a direct include would leave it with a deleted starter. |
| Removal from one node | Always delete the shared line; never; only on the filesystem of `/etc` | The last. Deleting a shared line would unpin the jobs of every other node. |
| Downgrade | Disable before every package change; only if the older package lacks the integration | The second, because the first leaves jobs unpinned during each upgrade. dpkg tells `prerm` the new version. rpm does not, so `%postun` checks whether the script is gone, and runs an embedded copy. |
| Reloads | Every mount with a timeout; only root's | Only root's, concurrently, for 65 s at most. A user can make any number of stopped mounts. |

The RPM's scripts are tested with Debian's `rpm`, not on an RPM distribution.
