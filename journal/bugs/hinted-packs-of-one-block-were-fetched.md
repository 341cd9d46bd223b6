# Hinted packs of one block were fetched without a budget

**Found by** a model, in a review before any release had the hints of dense jobs at warm sites. 0.5.0 has the same path at cold sites.

**How it showed.** A directory held 300 packages, each published by itself into a pack of one block. A worker without a Zenith proxy ran a job that read 14 of them, or 7 MB, and fetched 144 MB.

**Cause.** Only a Zenith proxy takes hints, so the executor fetches hinted catalogs itself, and no budget pays for that. It took every block that fills its object for a catalog.

**Fix.** The caller says whether the blocks are catalogs. Those of a batch's steps never are.

**Test.** `test_a_dense_job_without_a_proxy_fetches_no_hinted_pack_of_one_block` in `tests/test_watched_reads.py`.
