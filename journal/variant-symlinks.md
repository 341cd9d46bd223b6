# Variant symlinks

## Changing a value on a running mount

The kernel caches a link's target in the page cache, and many versions cut it at the inode's cached size, which a path walk never
refreshes.

| Option | Verdict |
|---|---|
| Expand in READLINK, and invalidate the inode | A longer target would be truncated. |
| Report a constant size | `lstat` would disagree with `readlink`. |
| Refuse changes | A new GPU driver would need a drained node. |
| **Put the expanded target into the inode's key** | Chosen. A daemon whose settings differ from the digest in the shared state drops the dentry of every known symlink in every tree. An old inode answers ESTALE, which restarts the walk. |

Pinned trees share their inodes with the live tree and with later jobs, so running jobs see a new value too. An unset variable is
not replaced with nothing, because `$(ARCH)/bin` would then lead to the host's `/bin`.

## Transactions

Untouched and renamed links come from the catalogs, but `cp -a v1 v2` copies whatever `readlink` returns. Mapping expansions back
at the publish would be a guess. Showing only published targets would break builds that pass through such links. So the view shows
published targets, and answers a lookup of the name `$(ARCH)` with an unlisted link to its value. It then covers the whole
repository, so that no expanded link is visible.
