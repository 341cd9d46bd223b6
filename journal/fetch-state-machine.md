# One verifier and one state machine for fetches

**Problem.** A model reviewed 514d599 and injected faults of one line each. Nine in `src/fetch` passed every test that it tried, and
one of them disabled the hash check of large concurrent transfers. The other eight were rules of `Transfer`, which read the real
clock and did I/O, so that a test of the outage rule alone would have slept for more than a minute. This entry changes the
structure of [failure-model.md](failure-model.md), and keeps its rules.

## Verification

Transfers, peer responses and the probes of a failed proxy each had their own check. Two of them had a second exit, on a thread pool.

| Option | Verdict |
|---|---|
| Keep the checks, and test each exit | Rejected on paper: the status travels beside the bytes, so the next exit can ignore it again |
| Always verify inline, or always on the pool | Rejected on paper: either changes the speed, of a storm or of a single miss |
| **`ResponseVerifier` takes the response, and returns it only if it is the expected sequence of hashes** | Chosen. A whole object, a range and a peer's subset of blocks are the same case. A caller that ignores the status has no bytes |

Merging them found a crash. A probe took status 206 for a range even if it had asked for a whole object, and read the first element
of an empty list. Its test ends with SIGSEGV on the old code.

### Why the fault runs missed it

`corrupt_reply` damages every reply, so readers fail at the catalogs and hardly request a large body. The tree also had only one large
file per area, which the mounts had mostly cached. The tree now has four more of 1.4 MB, which jobs read at once. `corrupt_large_reply`
delays the replies over 192 KiB, damages three quarters of them, and gives a mount an empty cache first.

| With the check on the pool disabled | Seeds that report wrong bytes | Integrity violations in each |
|---|---|---|
| The new fault on one random mount | 2 of 5 | 108 and 135 |
| **And on all mounts at the start of a run** | 6 of 6 | 137 to 299 |

**A wrong guess** was that any mount would show it. The three misses all drew the mount without a proxy. It receives whole packs, and
the block store hashes each block again when it cuts one out.

## The state machine

`RoutePolicy` gets responses, progress reports and timer events, and reads the time and the link's state from injected functions.
It starts and cancels requests through an interface, demotes sources, and says when each caller fails. `PendingFetches` does the I/O.
`fetch/tuning.h` has the constants. The policy's 29 tests use no socket, thread or sleep.

| Mechanism | Result |
|---|---|
| The timers for hedges and for the timeouts of calls | One timer, over one table of objects, manifests and auxiliary requests |
| The hedge of auxiliary requests, such as that for the trace index | A kind of transfer in the policy |
| The fetcher's own list of manifest callbacks, with its mutex | Deleted: the table cancels them |
| A new transfer for a caller that joined during the last round | The same transfer goes on for that caller |
| The HTTP client's reconnect and its timer | Kept. Proxies and replicas use them too, and only that layer can continue a partial body |
| The hedge among peers | Kept. It is part of assigning blocks to peers |

| Option for the policy's output | Verdict |
|---|---|
| Return lists of commands, with request numbers | Rejected on paper: the driver needs a second table of requests, and must copy their progress in at each timer |
| A driver class and a context struct in files of their own | Built: 82 lines more than before, mostly declarations and wiring |
| **The driver as a private class of `PendingFetches`** | Chosen |

**A missed target:** the code did not shrink. Without tests, `fetch` and `http` had 9,217 lines at 514d599, 9,264 with the verifier,
and 9,265 with the state machine; without comments and blank lines, 7,135, 7,157 and 7,144. The interface and the reasons for the
constants cost what the merged mechanisms saved. No speed was measured.

One rule changed. Each timeout used to restart the outage, so a call that had begun within it fell back from 3 s to 20 s as soon as
an older call timed out. A further timeout now only extends the outage.

## Injected faults

Each was injected into the new code, and the named test failed. Locations are those at 514d599. The tests are in
`route_policy_test.cc` unless stated.

| Fault | Location | Test |
|---|---|---|
| The pool's verification is skipped | `transfer.cc:164` | `RejectsCorruptDataThatThePoolVerifies` in `fetcher_test.cc`, two cases of `response_verifier_test.cc`, and the fault runs |
| A failing source postpones the timeout without limit | `transfer.cc:255` | `SourcesThatAlwaysFailAfterSomeBytesCannotPostponeTheTimeout` |
| A late caller inherits an old failure | `pending_fetches.cc:157` | `ACallerThatJoinsDuringTheLastRoundDoesNotInheritItsFailure` |
| An outage does not shorten the timeout | `pending_fetches.cc:205` | `CallsFailWithin3SecondsForAMinuteAfterATimeout`, `ACallInAnOutageFailsAfterOneRoundOfErrors` |
| The hedges of a request that had only paused run on | `transfer_diagnosis.cc:56` | `CancelsTheHedgesOfARequestThatHadOnlyPaused` |
| Congestion does not delay a hedge | `transfer_diagnosis.cc:77` | `WaitsLongerWhileOtherConnectionsReceive` |
| The replica's latency does not delay a hedge | `transfer_diagnosis.cc:78` | `HedgesEachHopAfterTheStallTimeAndThreeRoundTrips` |
| A request stays on a source that another transfer has demoted | `transfer_diagnosis.cc:95` | `LeavesASourceThatAnotherTransferHasDemotedBeforeItStalls` |
| A failed proxy is not demoted, its object is not kept for the probe, or replicas stay demoted for its failure | `transfer_diagnosis.cc:208` to `211` | `DemotesAStalledProxyAndRestoresTheReplicasWhoseManifestsFailedThroughIt` |
| A replica is demoted for a failure through a demoted proxy | `transfer_diagnosis.cc:255` | `DoesNotDemoteAReplicaForAFailureThroughADemotedProxy` |
| A further timeout restarts the outage | `pending_fetches.cc:200` | `TheTimeoutOfAnOlderCallerDoesNotLengthenThatOfACallInTheOutage` |
| A delivery does not end the outage | `pending_fetches.cc:162` | `ADeliveredObjectEndsTheOutage` |
| A slow route is judged by its first reading | `transfer_diagnosis.cc:61` | `DemotesASlowReplicaOnlyIfAnotherIsTwiceAsFastAsItsHighestRate` |
| A timeout demotes a proxy that sends reports | `transfer_diagnosis.cc:222` | `ATimeoutDemotesAZenithProxyOnlyIfItSendsNoReports` |
