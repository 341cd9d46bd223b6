# Z119: Replicas serve a manifest whose object no server has

## Found

A model found it by comparing the code with the promise that a replica serves only complete manifests.

## Symptom

If the origin and all confirming replicas lose one pack, they keep serving the manifest, and its files give `EIO`.

## Cause

An irreparable object blocks neither serving nor adopting a revision.

## Fix

None is possible. No server can hold that object again, so the only way to keep the promise is to serve no manifest. Then the files of that pack
stay unreadable, and all others become unreadable for every new mount, against the promise of availability. An earlier manifest would move mounts
back. The `rm` that repairs the tree makes a revision whose index still reaches the object, and a replica confirms only what it serves. Workers
get no wrong answer, since a read of a lost object is an I/O error.

## Failed attempts

None was built.

## Cost

None.

## Tests

`test_lost_object_of_a_confirmed_revision_causes_no_abandonment` in tests/test_lost_objects.py follows the procedure to a complete revision.
