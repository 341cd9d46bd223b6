# N1206: A preallocated download is confirmed again

## Found

A model, while reviewing earlier fixes, with a script of its own: `preallocated_download_is_confirmed_again`.

## Symptom

An archive of 910 KiB, with only zeros after a member's end at 64 KiB, was confirmed with 63 of 900 files. Intact archives of `tar -b 3000`,
and of `tar -b 300` with a last file that ends in zeros, were refused.

## Cause

The fix of N706 accepted any record size up to 1 MiB, so every smaller archive counted as one record.

## Fix

Above 256 blocks, a record must be a power of two, a multiple of 100 blocks up to 1,000, or, unless the last member ends in zeros, a
multiple of 1,000 up to 10,000.

## Failed attempts

None.

## Cost

No rule is exact: such a download has the same bytes as an intact archive with a large record. One that lacks less than a record of an
accepted size still passes. A plain archive with another factor, such as 1,500, may be refused, and must then be compressed.

## Tests

`test_preallocated_download_is_refused`, `test_padding_of_a_large_record_is_accepted` and `test_padding_after_a_member_of_zeros_is_accepted`
in `tests/test_publish_tar.py`.
