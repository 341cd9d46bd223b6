# Mounting a revision that the worker does not have

## Problem

A review by a model found two faults with one cause: the LOOKUP of `.zenith/revisions/N` waited for the network.

- The kernel holds the directory's lock during a LOOKUP, exclusively for `mkdir`. In an outage, one user's `mkdir` calls
  therefore stalled every job start that needed an uncached revision.
- A Slurm node without its proxy could not mount the first node's revision. It waited 60 s, also for `srun hostname`, and
  then gave the task an empty directory.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Limit the LOOKUP to 200 ms | The lock is a queue, so 1,000 threads still hold it for 200 s. |
| Answer every GETATTR of an unresolved root with default attributes | `stat` would return metadata that no manifest covers. |
| Mount the root without walking into it | The job needs `.zenith/revisions` mounted inside it, for nested jobs, and bind mounts need subdirectories. With `default_permissions`, each step sends a GETATTR. |
| Tell a permission check from `stat` by `/proc/PID/syscall` | It needs ptrace access, and the job's own walks would pass a directory's mode unchecked. |
| Replace the unresolved node once its revision is known | A revalidation that returns another node detaches the mounts below it. |
| An unresolved root, and provisional directories for the mounting thread only | Chosen. |

## Design

A LOOKUP there returns a node that has only the number, with attributes that are not cacheable. The GETATTR that follows holds
no lock. It resolves the node in place, or returns `ENOENT`. The keys of that tree's directories omit the root's hash, so they are
the same before and after, and the shared state's version is unchanged.

`MountRevisions` names its thread `zenith-pinning`. When such a thread's request fails or has waited for 2 s, it gets the live tree's
directory of that path, uncacheable, so every later use asks again. A revision above the adopted one needs `zenith pins --expect`
first, so a mistyped number still fails. The wait for a revision that no source has does not make the mount unhealthy, because any
user could then drain a node.

## What remains

A bind mount that was made provisionally, of a directory that the revision lacks, gives `ENOENT` instead of being empty.
A bind mount of a single file, and a working directory that the live tree lacks, still wait for the outage.

Mounting on the live root takes that inode's lock too. With 30,000 names in the root, one waiting `stat` delayed a job's start by 20 s.
The mount now loads the shards of a root of up to 250,000 names after each switch. Detaching the live mount in the job's namespace would need no traffic, but a
user namespace cannot do it, and under a direct autofs entry it would stop all of the job's mounts from propagating.
