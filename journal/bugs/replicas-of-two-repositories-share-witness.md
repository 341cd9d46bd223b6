# Replicas of two repositories overwrote each other's witness

## Found

A model found it.

## Symptom

With one replica down, the restart of another stopped confirmations, as after a reboot.

## Cause

The path depended only on the host name and port.

## Fix

Each replica also keeps a witness under its repository's identity. That counts only while another repository's replica was the last to write the shared one.

## Rejected

Only a new path: after a downgrade to 0.5.0, which stores later epochs without updating it, it could vouch for a rolled-back record.

## Cost

Three symlinks per replica instead of one. They must outlive the process, so only a reboot removes them.

## Tests

`EpochWitnessTest`.
