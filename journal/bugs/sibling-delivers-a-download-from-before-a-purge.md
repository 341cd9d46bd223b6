# A proxy stored a purged pack that its sibling had begun to download before the purge

## Found

By reading the proxy during the [promise check](../fourth-promise-check-workers.md), and then with a directed schedule. No random run hit it.

## Symptom

Both proxies of a site had reported a purge, and one of them then kept the purged content on its disk, until eviction or the next purge.

## Cause

A proxy downloads a pack. Meanwhile `gc` deletes that pack, so that no purge list names it, and both proxies apply the purge's inventory. A worker
then asks the other proxy, which forwards the request. The first one has the same purges, and adds the request to its download. It does not store the
result, because its own fetch began before the inventory. But it delivers it, and the other proxy's fetch began afterwards.

## Fix

A proxy discards the result of a fetch or disk read that began before its latest inventory, and fetches again. It decides that on the thread that adds
waiters, so none can join in between. A purge thus repeats the downloads in progress, whose results were not cached anyway. Marking the reply as not
storable would have saved those, but needed a new header and a flag through the assembly of ranges.

## Tests

tests/history/test_forwarded_purge.py failed in both runs without the fix.
