# Z34: A listing mixes two revisions, or fails after two switches

## Found

A model found it.

## Symptom

A listing that began during a switch had names of both revisions. A listing of a directory that had been unchanged for 1,023 switches failed
with `ESTALE` after two more.

## Cause

An offset names the switch at which its directory last changed. With a nonce it has only 10 bits of that, which can match the next version.
And once two changes had replaced that version in the record, its age was counted from its first switch instead of its last.

## Fix

An offset with a nonce has the sequence number of the listed revision, which is resolved by age alone. The daemon remembers for which
directories and sequence numbers it has begun such listings, so one that is 1,024 switches old gets `ESTALE` and no later revision.

The inode table remembers the last switch of the 16,384 latest replaced versions that had lasted over 16 switches.

## Failed attempts

Wider offsets were rejected, because they fail 32-bit programs and need a new `kSharedStateVersion`.

## Cost

Up to about 3 MB. Both maps are lost with the daemon, so a listing of a long unchanged directory that spans two changes and a reload still
gets `ESTALE`.

## Three further wrong listings

`DirectoryListerTest` reproduces each in the kernel.

| Case | Fix |
|---|---|
| A directory changes 65,536 switches after its last change, so both versions have the same bits. | Every 32,768th switch treats all known directories as changed. |
| A listing that began during a switch continues 1,024 switches and a reload later. | Once the 10 bits have wrapped, an offset without a record gets `ESTALE`. |
| The same without a reload, if another listing began during the 1,024th switch. | The record includes the nonce, and a new listing avoids recorded offsets, if necessary with wide ones. |

Offsets are finite, and the mount has no directory handles. So a listing is still ambiguous if it pauses for 32,768 switches, or if it
began during a switch, pauses for 1,024, loses its record, and a later listing of that directory gets the same 16 bits.

No encoding removes that. The offset is all that the request says about its listing, a 32-bit program needs it to fit 31 bits, and the daemon is not
told when a listing ends. So either an offset is reused, or new listings fail once the offsets are used up. Directory handles would not carry the
revision either: the kernel keeps one cache of a directory's pages for all its handles, and continues a listing from it without a request. Handles without that
cache would be exact, and were not built: they apply to the whole mount, so each listing, also of a pinned job, would cost at least two requests.
For a file, [such requests](../fuse-requests.md) took an `open` from 5.5 to 96 µs.

## Tests

`RevisionSwitchTest.ListingThatBeginsDuringSwitchNeverContinuesInAnotherRevision` and `InodeTableTest.PreviousListingIsFoundHoweverOldItIs`.
Both scripts pass.

`test_listing_outlasts_the_history_of_switches`
in tests/known_bugs/test_mount_bugs.py shows what is open.
