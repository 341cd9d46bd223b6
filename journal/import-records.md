# What an import records

## Problem

The [import](cvmfs-import.md) inferred its state: its tags from records that `gc` expires, a mirror's lag from the revision number, its checkpoints from their
names, and other commands' changes from a comparison that ignored owners. Each inference gave a wrong result.

## Decisions

Only the chosen options were built.

| Fact | Record | Rejected |
|---|---|---|
| What it wrote, and in which format | The revision that the import's tag names, and its message | A digest of the tree: a repack changes the catalogs, and a digest without them needs a walk of the whole tree. |
| Its checkpoints | A second tag, which the last commit removes. Each checkpoint conflicts with any change in that directory. | Moving the first tag: with `--allow overwrite`, a checkpoint would vouch for another command's changes. |
| Which tags are its own | The publish id of a tag's last change, which the origin stores with the tag | A list in the message holds only 4 KiB. The publisher's name also covers that person's own tags. |
| The newest manifest | Its revision and time are part of every publish id. A commit of only tags removes and sets the import's tag, whose history then keeps that id. | Moving the tag to that commit, whose tree may hold another command's change. |

An origin of 0.5.0 stores no publish id with a tag. The import then reads the commit's record, as before, for as long as that is retained.

A publish [gives a directory the commit's time](commit-rules.md) if its names change and its mtime does not. That hit the import's top directory after a
checkpoint and, as the real publisher showed, whenever the old root gained a name. So each import removes its path and writes it again, in one commit.
A program that caches a listing by its mtime then misses such a name, as it does on CernVM-FS. The repository's root cannot be removed, and keeps
the commit's time.

## Against CernVM-FS

Neither Debian nor conda-forge has it, so its development version 2.15.0 (51d4dd55a) was built from source, with the system's libraries and without SHAKE-128.
`cvmfs_swissknife` published two revisions, and `cvmfs2` mounted them beside the import, which had four checkpoints.

| Case | Result |
|---|---|
| Type, mode, owner, mtime, content and `user.*` attributes of 2,115 entries | Equal, after the fix above. A file with an ACL has the narrower mode. |
| `lib$(SUFFIX)` and `lib$(SUFFIX:-64)` with an empty value | `lib` on both |
| A tag that is added, seen through the earlier manifest after `gc`, moved and deleted; an automatic tag | Followed, kept, moved and removed; omitted |
| A blacklist with the certificate, a higher revision or a lower one | The import refuses exactly where the client does. |
| `sync -F`, which sets `voms_authz` | Refused |

That publisher separated the tree's hard links, so this run compared none.
