# A purged mirror relayed a collected pack from a web server

## Found

A model found it.

## Symptom

A proxy whose only upstream had purged kept the secret's pack, which that mirror had relayed from a lagging replica behind nginx.

## Cause

The mirror took any reply with status 200 as proof that the source had checked `Zenith-Purge-Revision`.

## Fix

A source repeats the header in its reply, and only such a reply is relayed.

## Cost

After a purge, a server relays no object that it lacks from a web server or from 0.5.0. Repairs are unchanged.

## Tests

`test_replica_relays_nothing_from_a_web_server_after_a_purge`.
