# `zenith prefetch` left packs partial

## Found

By reading the callers of the proxy, minutes after [partial packs](../partial-packs.md) were committed. No release had it.

## Symptom

The command reported that the proxies hold a release, but they lacked most of each pack of which a push had fetched ranges. At a distant replica it
also returned before the other packs had arrived.

## Cause

It requests one block of each pack, and relied on the proxy to fetch the whole pack before it answers.

## Fix

Clients state whether they need the range or the whole pack. For a released client, which states neither, a miss waits for the pack, and a hit in
cached ranges starts a fetch of the rest. Making that hit wait would cost released mounts a round trip per pack.

## Tests

`test_a_prefetch_completes_a_pack_of_which_the_proxy_has_ranges`, and two tests of released clients in `PartFetcherTest`.
