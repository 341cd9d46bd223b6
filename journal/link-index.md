# An index of symlinks at the origin

## Problem

The guard against dangling symlinks read a million entries after a removal, which is 0.1% of the grid's tree, and then passed. A view beyond them lost its target without a refusal.

## Options

| Option | Result |
|---|---|
| Refuse when the search is cut short | Not built: every removal in a large tree would need `--allow`. |
| Search without a bound | Not built: each removal downloads all catalogs. |
| Cache each catalog's result on the publisher's machine | Not built: a CI runner starts without that cache. |
| A stored index that each commit maintains | Not built: it is a new format, and a commit by an origin of 0.5.0 outdates it. |
| Cache each catalog's result by its hash alone, as the names in its targets | Not built: names such as `lib` match nearly every catalog, and only the path tells which links leave a release. |
| Cache it in the origin's memory, by the hash and the path | Built, and replaced. Copies multiply the paths: beside a directory that was doubled 40 times, every removal ran for minutes and was then refused. `tests/test_copied_trees.py` showed it. |
| **Cache it by the hash alone, as the names and the pairs of consecutive names** | Chosen. It needs no format, and is right for any history. |

## Decision

For each catalog, `LinkIndex` keeps its child catalogs and a 32-bit key of each name and pair in its links' targets. A link that enters `a/b` names both, or names `b` and lies below `a`.
So a query reads the catalogs that it lacks, follows matches of the pair anywhere and matches of the name only there, and reads those catalogs. The publisher resolves the returned links itself.

The publisher asks only if its own search was cut short, so smaller repositories are unaffected. Links without `..` or an absolute target are not indexed: they lie above their
target, where the publisher lists them, and it asks for the aliases that they give, such as `app/latest`. An index of over 2 GiB, an answer of over 16 MiB, or millions of matching copies refuse the change.

## Cost

These figures are those of the replaced index by hash and path. The current one reads a copied catalog once, so they estimate a tree without copies, which was not measured.
One run on a loaded machine, with three threads for the index. The tree had 65,536 copies of a release of 13,700 entries, 2% of them links with `..`: about 915 million entries.
The copies share their catalogs on disk, so the figures omit disk reads.

| `zenith rm` of a small release | Time | Origin's CPU time | Origin's memory |
|---|---|---|---|
| A publisher without the query, three runs | 0.15 to 0.17 s | | 43 MB without the index |
| The first after the origin's start | 240 s | 506 s | 463 MB |
| Each later one, after another publish, three runs | 0.35 to 0.37 s | 0.21 s | 462 MB |

The index is not built at the start, since many origins never need it.

## Open

A link whose target passes another distant link, as `views/tool` with the target `release/bin/tool` beside `views/release`, is found only within the million entries. Following every link to an
ancestor of the changed path has no bound: each of 100,000 releases may have one to the directory of externals, and each of those needs a listing.
An origin of 0.5.0 has no index, and the publisher then warns.
