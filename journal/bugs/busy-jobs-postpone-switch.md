# Busy pinned jobs postponed a switch, which blamed an idle process

## Found

A model, while testing the system's limits.

## Symptom

While 256 pinned jobs saturated the daemon with lookups, the live tree did not switch for over 70 s. The status named a process that slept.

## Cause

A thread that waits for a reply sleeps like an idle one, so a sleep counted only after a listing of the unanswered requests. That listing needed an
instant at which the kernel's queue was empty, and the same sleep had to outlast it. Otherwise every sleeping thread counted as starved.

## Fix

The journal records all requests from before the threads are sampled until the queue has been read past that time. The queue is in order, and a thread
has one synchronous request at a time, so a second one from any thread proves that. So do more asynchronous requests than the kernel allows at once. A
sleep counts if its thread sent none of the recorded requests, however short it was.

Requests from outside the daemon's PID namespace name no thread and prove nothing. If only those keep the queue busy for 2 s, the listing still fails.

## Other options

A marker request of the daemon's own would need a descriptor of the mount, and a thread that waits for its own daemon cannot be killed. The marker
would thus cost a process for each sample. It was not built.

## Tests

`RequestJournalTest.ListsQueuedRequestsThoughTheQueueIsNeverEmpty` and `RequestRecorderTest`.
