# Stalled proxies hide one that works

## Found

A model, with `stalled_proxies_hide_working_proxy`.

## Symptom

With five of six proxies paused, 3 to 5 of 12 mounts got `EIO` after 20 s.

## Cause

Each stalled attempt was hedged at another replica through the same paused proxy. Those attempts filled the limit of eight, and only unasked replicas
could pass it.

## Fix

The limit never hides a source. An attempt at a Zenith proxy that sends no reports does not count, and that proxy gets no further hedge. Once two
proxies are unresponsive, or all attempts have stalled, a reader's transfer asks all remaining proxies at once, and then, with `--allow-direct`, a
replica. A manifest poll does so at its first stall.

Replacing the oldest attempt in turn was rejected on paper: it takes 1.2 s per proxy, and cancels requests to a server whose first byte is merely
late.

## Tests

`RouteLargeSiteTest`, with 20 proxies.

## Cost

In an outage, a waiting read has a request at every proxy, where it had at most eight in all.
