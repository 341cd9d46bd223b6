# `publish docker://` bypassed the signature policy of a tag

## Found

A model, while testing ingestion.

## Symptom

The signed image of `v1`, served under the tag `v2`, was published although `skopeo copy` refuses it.

## Cause

The download named the digest, for which skopeo compares only the repository, and applies no policy or mirror of the tag.

## Fix

The download names what the user gave. The digest is fetched again afterwards, and if the tag has moved the download is repeated, up to three times.

## Cost

Three more runs of skopeo. The first fix compared only the digests before and after. A tester moved the tag away and back within one download, and `--if-changed` then kept the withdrawn
image. The downloaded configuration is now compared with that of the digest too, unless the registry shows none, as with schema 1 or a mirror only for tags.

## Tests

`test_signature_policy_of_the_tag_applies` and `test_recorded_digest_is_that_of_the_content_if_the_tag_moves` in tests/test_publish_registry.py.
