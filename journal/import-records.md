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

A commit gives a directory a new mtime when it adds `.cvmfs-import`, and a later publish [keeps such an mtime](commit-rules.md) if the source's is older. So
after a checkpoint or another command's change, the import removes its path and writes it again, in one commit. The repository's root cannot be removed, and keeps
the commit's time.
