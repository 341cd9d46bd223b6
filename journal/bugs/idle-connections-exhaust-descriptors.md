# A proxy runs out of descriptors and keeps its idle connections

## Found

A model, with `idle_connections_exhaust_descriptors`.

## Symptom

With a limit of 1,024, 16 distant upstreams and 300 idle clients, a new mount failed.

## Cause

The server assumed that half of the limit suffices for everything but its own connections, and the proxy kept 44 connections per upstream whatever the
limit.

## Fix

The server measures instead: if a new descriptor's number is in the top eighth of the limit, or `accept` fails, connections that are idle for 1 s are
closed. The proxy's warm upstream connections share a quarter of the limit.

## Tests

`HttpServerTest.ClosesIdleConnectionsWhenOtherFilesUseUpTheDescriptors` and `test_connections_to_many_upstreams_leave_descriptors_to_workers`.

## Cost

Under a low limit, fewer WAN connections are past slow start.
