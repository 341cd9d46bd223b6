# `sharing_files` omitted a file with 1,700 bytes of the content

## Found

A model found it.

## Symptom

A key that the purged file held at offset 200 was also published alone, and the report did not name it.

## Cause

The windows were aligned to 1 KiB in the purged file, so only 2,047 shared bytes were sure to hold one.

## Fix

The client adds windows of 512 bytes, and the origin counts those. They are an addition, so that an origin of 0.5.0 reports as before. They are omitted where
they would exceed the request's limit, above about 600 MiB of content.

## Tests

`test_file_with_one_unaligned_kibibyte_is_listed`.
