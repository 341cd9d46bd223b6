# The publish protocol

## Problem

A publish must be authenticated, refused if replayed, applied once however often it is retried, and refused if it
overlaps a concurrent one. All of that has to survive a restart of the origin, the loss of its disk, and wrong
clocks. A one-file publish took 1.18 s with CernVM-FS, and the target was a tenth of that.

## Replays

| Option | Verdict |
|---|---|
| A timestamp in each request | Rejected: a wrong clock would block publishing, and a replay within the window succeeds |
| Only the publish id | Rejected: once `gc` expires the revision, a recorded commit applies again |
| A challenge before the first request | Rejected: one more round trip for every publish |
| **A random session id in memory, and sequence numbers** | Chosen. Only the first request can be replayed, after a restart, and it changes nothing and reveals only the public manifest |

The signature covers the hashes of the uploaded objects and not their bytes, so neither side hashes a pack twice.

## Retries

The publish id is stored in the revision index, which the replicas hold too, so no second table can disagree with
the manifest after a crash. It is scoped to the publisher's name, or one publisher could occupy another's ids. The
description of the change is compared as well: reusing an id for another path is an error and not a silent success.

The client distinguishes three failures: nothing changed, committed but unconfirmed, and unknown. Two mistakes in
the first version:

- Responses were taken at face value. A flipped bit or a replayed response could then have turned "committed" into
  "confirmed". They now carry a checksum that includes the start of the request. We did not sign them: a
  publisher has no trusted root key to check a signature against, and TLS solves that case.
- The origin ended a session when it confirmed its commit. libcurl resends a request by itself when a reused
  connection closes, so the copy was answered with "unknown session", which the client counted as proof that nothing
  was committed. If the origin then stayed away, a committed change was reported as failed. We found this by reading
  the code. A confirmed session now stays for five minutes without its leases, and a refused replay counts as an
  unknown outcome.

One case remains by design. An unconfirmed commit that is lost with the origin's disk may have reached one replica.
The retry then commits the same change under a higher number.

## Overlap

| Option | Verdict |
|---|---|
| Lock the paths for the duration of a publish | Rejected: a killed publisher blocks its path until a timeout, and locks are lost in a restart |
| Compare the subtree in the base revision and now | Needs no state, but misses a publish below a directory that was removed meanwhile, and fails once `gc` expires the base |
| **The paths of recent commits, in memory** | Chosen, with the comparison as the fallback for a base that precedes the origin's start |

## Round trips

The commit may carry the last objects, and its answer includes the confirmation. A long verification or a slow
replica does not hold a request open: after two seconds the origin answers "not yet", and the client repeats the
same idempotent request. So there is no separate status call and no timeout to tune.

A one-file publish took 59 ms on loopback on a busy machine. Of that, 31 ms was the start of the process, which
loads 79 shared libraries, and about 20 ms the commit with its flushes. Sixteen concurrent publishers reached 49
revisions a second. Group commit would raise that, but the target is 50 a day.

## A change that changes nothing

Publishing an identical tree still makes a revision. Skipping it would leave no record of the publish id, so a late
retry could overwrite a later change. The reply says that the tree is unchanged.
