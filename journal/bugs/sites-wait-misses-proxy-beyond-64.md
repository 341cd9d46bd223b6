# `zenith sites --wait` passes while a proxy lags

## Found

A model found it while testing the servers' limits.

## Symptom

With 70 proxies at a site, the lagging one is not in the table. The command also ignored a silent proxy of a site that reports, and, with `--site`, that a new origin may lack proxies.

## Cause

A full site evicted a proxy that still reported, and the wait used the summary of the reporting proxies.

## Fix

Only a silent proxy is evicted. The excess shares one record with revision 0 and a problem. The wait covers every proxy within `--max-silence`.

## Tests

`SiteWithTooManyProxiesHasNoRevisionUntilTheExcessIsSilent` and `SilentProxyStillLags` in reports_test.cc.

## Cost

A removed proxy blocks the wait for `--max-silence`.
