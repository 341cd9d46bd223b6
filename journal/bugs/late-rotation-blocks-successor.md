# Replicas adopted a lost key rotation after the takeover

## Found

A model found it.

## Symptom

Each replica finished its sync of the replaced origin's rotation, and then refused every revision of the successor.

## Cause

A replica adopted any higher revision without regard to its stored epoch. The script had passed since syncs are cancelled when `origin_url` changes, but that left a race,
and the simulation showed a second path: after an ordinary recovery, one replica with the lost rotation passed it on to its siblings.

## Fix

A replica refuses a manifest below its epoch's first revision that changes the signing keys to another list than the epoch's, until that list proves to be confirmed.
The check and the replacement of the manifest exclude a write of the record, so an acknowledgement of the epoch either reports the rotation or prevents it.
The refusal is an error, so that a starting replica does not count as caught up. An origin is exempt: it must adopt what the acknowledgements report.

## Tests

`LostRotationDoesNotSpreadAfterARecovery`, `ReplicaDropsAKeyChangeIfItStoresALaterEpochDuringTheSync`.
