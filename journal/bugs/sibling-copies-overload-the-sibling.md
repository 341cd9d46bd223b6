# A proxy's copies kept its sibling overloaded

## Found

A model examined fault runs that had failed with "a request waited for 45 s in a relay", which had been blamed on the machine's load. No release
had these copies.

## Symptom

A proxy requested the same objects from its sibling for minutes. In one run, 16,844 of the 16,875 requests that waited for over 0.9 s were on that
one link. They named 628 objects, up to 75 times each, on new connections. The relays, which share one process, then delayed every other link too:
publishes took 30 s, mounts missed the freshness bound, and the run timed out.

## Cause

A proxy started the copies of a whole page of its sibling's log at once. One failed copy reset its cursor, so the next poll, 100 ms later, started all
of them again. Each purge causes such a failure. The log also keeps the objects that the sibling has deleted, so the repeated work grew with the
length of the run.

Once the sibling took over 0.9 s to accept such a burst, its copies timed out, which caused the next burst. The polls use an open connection, so they
succeeded, and nothing ended the cycle. Load only lowered the threshold.

## Fix

At most 32 copies from a sibling run at once. A failed one returns to the front of a queue, which continues after the next successful poll. The cursor is
never reset.

## Option not taken

Omitting deleted objects from the log cut the longest delay of one seed from 3.3 to 1.4 s, in one run each. But it leaves the cycle for an emptied
proxy, and without the reset the log is read only once.

## Cost

Tiny objects are copied at up to 32 per LAN round trip. That was not measured.

## Test

`SiblingTest.RepeatsABoundedNumberOfFailedCopiesAndThenCopiesAll`, which fails without the fix. [The fourth check](../fourth-promise-check.md) has the
fault runs before and after it.
