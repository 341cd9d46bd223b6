# Moving a directory in a transaction separates hard links

**Found.** By a model that tested ingestion.

**Symptom.** After `mv plugins lib/`, a library with a name in each directory had two inode numbers, and was loaded twice. A rename within a renamed
directory also separated names.

**Cause.** A link names its anchor by a distance. The transaction reused a moved subtree unchanged, and looked for an anchor only at its old path.

**Fix.** The transaction finds each anchor among the present ancestors of a name, by their base paths. It enters a moved subtree only where a link's anchor lies
above the ancestors that the move has kept. Names that leave their anchor together stay linked with each other.

**Tests.** `test_transaction_keeps_the_links_that_it_moves_or_extends`.

**Cost.** A transaction that moves a directory to another parent reads that directory's catalogs.

## Further names

`ln` of a published name that had links raised `st_nlink` only for the new name, so a file had more names than it reported. The transaction now counts the new
names in a first walk, and rewrites all names that it covers. It reads the anchor's catalogs for that.
