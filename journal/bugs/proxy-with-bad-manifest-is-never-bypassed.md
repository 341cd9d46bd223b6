# A proxy that sends a bad manifest is never bypassed

## Found

A model, testing the connectors, with `proxy_with_bad_manifest_is_never_bypassed`.

## Symptom

Behind a login portal that answers with status 200, a mount adopted nothing and was healthy, and new mounts failed, although the direct route worked.

## Cause

A transfer cannot verify a manifest, so it credited the proxy. The later verification blamed the replica, and retried only the primary proxies.

## Fix

`ManifestAttempt` serves the search and the polls. It asks past the caches, then on each other route, and demotes a proxy only if another route
delivers. Demoting it at once would let one bad replica send a whole site past its proxies. Decoding the manifest in the transfer would miss a
well-formed one of another repository. A mount that gets only rejected replies for a lifetime is unhealthy.

## Tests

tests/test_rejected_manifests.py.

## Cost

Each poll of a replica that keeps sending a bad manifest makes one small request per route.
