# N811: Replicas confirmed a publish of a lost pack without fetching it

## Found

A model found it by reading the code for [N804](N804-known-loss-withholds-manifest.md).

## Symptom

A pack was lost on all servers, and its release was published again. The replicas' requests for the pack failed with 503, but the publish exited with 0
while only the origin had a copy.

## Cause

A replica adopts a manifest without the objects that a source reports as irreparable. Its sources include the other replicas and itself, whose reports
predated the publish.

## Fix

Before an adoption, a report counts only if its source holds at least the new revision.

## Failed attempts

The first version ignored no lost object if any report was outdated. That would have blocked the removal of one of two lost paths.

## Cost

One more request per lost object and adoption, and a walk of the catalogs while a report is outdated.

## Tests

`test_replicas_confirm_a_lost_pack_that_is_published_again_only_with_a_copy` and `test_one_of_two_lost_paths_is_removed` in tests/test_lost_objects.py.
