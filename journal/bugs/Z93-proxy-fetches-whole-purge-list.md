# Z93: Proxies took longer for each further purge

## Found

A model, in the third promise check (journal/third-promise-check.md).

## Symptom

After about 100 purges, `purge --server --timeout 2s` never saw its distant proxies finish. In a trial, a proxy made 3 requests at the first purge,
and 33 at the sixtieth.

## Cause

At each purge, a proxy fetched every catalog of the purge list, one after another.

## Fix

It keeps those catalogs in memory, and so fetches only the changed ones.

## Failed attempts

None.

## Cost

Up to 16 MiB. A proxy still reads the whole list once after its start.

## Tests

`test_proxy_does_not_fetch_the_whole_list_again_at_each_purge` in tests/test_purge_remnants.py.

That test failed once in 20 runs under load, with an unrecorded path. It forbade every repeated request, and delayed replies showed two that are no fetch of the purge list: the key list's, if its
prefetch outlasts the first purge by a second, and that of a prefetch without a reply for 2.5 s. Omitting those objects from the count was less strict. The test's relay now stores them in the proxy before it
delivers their manifest, and any further request for them fails the test, as does a repeated one for another object.
