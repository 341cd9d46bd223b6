# A standby kept the binding of a removed replica

## Found

A model found it.

## Symptom

After the URL was added again for another machine, the standby rejected that one, and could not take over with a further replica down.

## Cause

A recovery only added the bindings that the replicas reported.

## Fix

A signed status with the latest epoch that the server has seen replaces them, unless that epoch is not after its own. The record keeps that epoch's limit, so the removed replica cannot revert them.

## Tests

`OriginAuthenticationTest`.
