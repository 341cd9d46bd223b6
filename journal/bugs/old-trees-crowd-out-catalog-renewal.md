# Old trees crowd out the renewal of catalogs

## Found

A model, with the script `old_trees_crowd_out_catalog_renewal`.

## Symptom

After jobs on 700 revisions, new jobs waited in an outage for files that earlier ones had read.

## Cause

Every tree in the inode table counted as used, and only the first 256 in hash order were renewed.

## Fix

A tree counts as used for 60 s after a request in it, and every used tree is renewed. A new daemon renews all trees once.

## Tests

`test_read_of_an_old_tree_is_renewed_beside_hundreds_of_other_trees`.
