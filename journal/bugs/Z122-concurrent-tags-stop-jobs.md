# Z122: Overlapping tag commands stop the jobs of every mount that follows the tag

## Found

A model found it with two `zenith tag --force` commands, one of them 300 ms from the origin. It failed in 3 of 3 runs.

## Symptom

Both commands were confirmed, the tag went from revision 3 back to 2, and its followers refused new jobs.

## Cause

A command resolves "the current revision" when it begins, and the origin checked neither for a move since then nor the direction.
Workers inferred a withdrawal from any tag below their revision, so the loss of an unconfirmed move had the same effect.

## Fix

The revision index records the revision that changed each tag last, and the highest revision that the tag has named.

- A change since the command began is a conflict, unless the tag already has the requested value.
- A backward move needs `--move-back`. So does creating a removed tag on an older revision, until the removal expires.
- A worker refuses jobs only if the index shows that the tag has reached the worker's revision and left it. A lost move leaves no such record.
- `zenith probe` passes with a warning for a removed tag or a lost move, because sites drain workers by it.

The origin enforces the first two, so they hold for publishers of 0.4.0. Their `publish --move-tag` misses a conflict that precedes its
last session, but only ever moves a tag forward. Workers of 0.4.0 still refuse jobs after a lost move.

## Failed attempts

None was built. The change set's base revision cannot serve as the start of a tree edit: a transaction on a tag's mount has a base from before
the tag's last move, and would always conflict. A new field in the change set would make origins of 0.4.0 refuse every move.
Never refusing jobs would undo Z116.

## Cost

One symlink in the index per tag. A tag that an origin of 0.4.0 has moved back has no history, so newer workers only warn about it.

## Tests

tests/test_tag_moves.py.
