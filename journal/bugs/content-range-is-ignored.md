# No client reads `Content-Range`

## Found

A model, comparing the client with RFC 9110.

## Symptom

By the code, a server that caps ranges made `import-cvmfs` call a large object corrupt, and a resumed list of ranges could continue with bytes of the
whole pack, behind a cache whose key omits the query.

## Cause

The HTTP client took every response with status 206 for exactly the requested range.

## Fix

The client requests the rest of a shortened range. It fails a response that starts at another offset, and a continuation whose total size differs from
that of the first response. `If-Range` is not sent: objects are immutable, and a static server's validators may differ between the hosts of one name.

## Tests

`ClientConnectionTest.RequestsTheRestOfAShortenedRange`, `RefusesAnotherRange` and `RefusesAContinuationFromAnotherResource`.

## Cost

None.
