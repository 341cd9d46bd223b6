# Named guard rules, recorded operations and `zenith expire`

## Problem

A model that evaluated Zenith as a grid's operator needed `--force` in six daily workflows: replacing a nightly from a pipe, renaming its platform
directories, expiring most nightlies in a transaction, removing paths as `ls -d */` prints them, replacing a directory by a symlink, and promoting a
tag. A CI job would therefore always pass `--force`, which eight source files consulted, and lose every guard.

Conflict detection also recovered a revision's operations by searching its description, which is truncated at 800 bytes. A second record of path
hashes patched the truncation.

## Rules

`GuardRule` names 19 rules. The seven that examine the tree are one table over one `PathDifference` per operation.

- **Every rule is evaluated.** The old check returned the first loss. Had `--allow` only silenced that message, allowing a type change would also
  have admitted a wide rollback. Only `remove-subdirectories` yields to another rule, where the directory is emptied or is no directory any more.
- **`trailing-slash` now covers replacements.** It was needed only for `rm`, since other rules caught `--path nightly/$UNSET`. But those are exactly
  the rules that a nightly job allows.
- **`remove-root` covers `cp`.** A review found that a job with `--allow overwrite,remove-subdirectories` could replace the whole tree by
  `cp app /$UNSET`, although the same `publish` was refused.
- Relaxing the rules until the six workflows pass without any option was rejected. `rm nightly/DATE/` and `rm nightly/$UNSET` are the same command
  on the same kind of tree, and so are a renamed library and a file that `tar` could not read.
- `--force` stays, as the set of all rules, because released scripts use it.

## Recorded operations

The index stores the operations as text in symlink targets, so released servers replicate and collect it unchanged. They are loaded only on
request: a mount looks up a revision's record, and must not need another catalog for that. The record holds a digest instead, which the origin
compares for a repeated publish ID.

Records of released versions are parsed in one file. If such a description is truncated or ambiguous, the revision counts as unknown, so a transaction
that spans the upgrade conflicts with any change of that revision in its directory. That allowed deleting the path hashes.

## What `expire` takes for an entry's age

| Candidate | Fails for |
|---|---|
| Name | `Mon` to `Sun`, and hashes |
| mtime | Reproducible builds, and archives without a member for the top, whose mtime is 0: `--older-than` would remove today's build |
| Latest change | A hotfix, which would make an old release evict a newer one |
| The revision that created or replaced it | Revisions that `gc` has expired, and one revision with many entries |

The last is the default, because it knows when it fails: each entry gets an interval, and a limit inside an interval is refused
([four histories](bugs/expire-removes-newer-entry.md) first escaped that). The operations
say which revisions concern the directory, so no other tree is loaded. A time of first publication in each directory entry would outlast `gc`, but
equal content would no longer give equal catalogs.

The guard's search for symlinks samples a large tree, which is too weak for an unattended removal. `expire` searches completely or refuses, which
the subtree counts decide before it reads anything. It resolves only the links that mention an old name or a variable.
