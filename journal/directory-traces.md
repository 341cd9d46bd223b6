# Traces per directory

**Problem.** A trace was a list of whole paths. Every tier expanded it into one string per step, and it was cut at 250,000 steps without notice. The main
job, at 190,000 files, has 47,500 absent names and 11,200 listings too, so it lost its last names: 84% of its requests came in its last third, and a
higher limit alone took it from 6.1 to 5.3 s in a prototype. A profile of a storm also attributed 49% of a proxy's CPU time to decoding reports.

## The representation

| Option | Verdict |
|---|---|
| A bitmap over each directory's catalog listing | Not built. One bit per file, but it means nothing without exactly that listing. A job pinned to an older revision, a copied profile, a successor and the proxy would each need the old catalogs, which `gc` removes. |
| Hashes of names | Not built. They cannot follow `libz.so.1.2` to `libz.so.1.3`, and `profile show` could not print them. |
| **Each directory's names, in the order of its listing** | Chosen. A directory is looked up once and each name by binary search, in any revision. A subtree is one range of indexes. |

A path takes 16 bytes and its name. The model stores a unit's position only for the traces that hold it; before, it had one for every trace. The recorder
takes 8 bytes per step and drops repetitions at once. Validation, splitting, comparison and the proxy's intake no longer expand a report. Inheritance
still makes one string per distinct path.

The order stays exact. A coarse order was planned, in windows sorted by directory, but a generated trace of a million files fits the 8 MiB of a message
without it, and replay already groups by subtree. Names of 200 random letters do not fit; such a trace is shortened by quarters, and marked.

## Released nodes

They refuse more than 250,000 steps, and workers are upgraded last.

| Option | Verdict |
|---|---|
| A new version for large traces only | Rejected on paper: released workers would lose the traces of exactly the main job. |
| A second bundle in the index | Rejected on paper: released replicas and proxies would drop the field, and not copy the bundle. |
| **Version 2 in a skippable zstd frame, before version 1** | Chosen. Every release decompresses all frames in one call, which skips it. |

Only a set that exceeds version 1 has both, so small bundles keep their form. A large one carries up to 250,000 steps per trace twice.

## Failures

- A view of a mapped path dangled once those paths owned their strings. An existing test of inheritance caught it.
- The first test of a large trace changed its directory before `setsid`. A mount keeps a thread's job for a second, so it recorded two jobs.
- The second listed and read its whole directory, and was taken for a scan once reads of preloaded files made its report inexact.
- `src/trace` did not shrink. Mapping to a successor is most of it, and is per file by nature.

## A full index

Reports on 20,000 packages of one tree left a new application without a trace, because the newest releases were evicted first, to resist floods.
The top-level directory with the most releases or bytes now loses its least recently reported one. A flood has single reports, so a release with more counts
as three days more recent. Each change still copies the whole index at every server.

## What a site does not run

A build for another architecture rightly inherits traces, and was therefore pushed. Pushing only successors whose paths differ in version numbers would also
cover debug and GPU builds, but would end the push of releases with code names or weekdays. So only a list of architecture names is compared.

A transaction's reads became a job's trace. A control command that excludes its job was rejected on paper: mount IDs are reused, so it would also
exclude a later job of the same shell. Its threads have a name instead, which the mount reads with the job's identity.
