# Replication as one state machine

**Problem.** The protocol was spread over 17 modules, eight threads and a dozen files in `state/`. No unit test reached recovery or catch-up, and the model
checker ran a copy of their rules. Four bugs that lost confirmed publishes (Z1 to Z4) were in that code, and all were found by hand.

## Design

`src/replication/` has one function per role, from a state, an event and the time to a list of actions. The state is a plain value with named phases. A
driver carries out each action and answers it with one event.

| Option | Outcome |
|---|---|
| Keep the blocking code, and inject the network, disk and clock | The simulation would need a deterministic scheduler for threads, and could not copy a state. Not built. |
| Coroutines | They keep recovery readable as one function, but hide its phase in a frame that cannot be copied or printed. Not built. |
| **Named steps, re-evaluated after every event** | Recovery has 15 steps. A spurious event is harmless, and a copy of the simulation is a branch. |

The rules change one record in memory, and the machine writes it until it is stored. A step that needs durability waits for that write; a replica with a
full disk carries on. Requests are ordered by their ids, not by their times, so no safety rule reads a clock.

The record is the file `state/epoch` with more members. A second file would have needed a merge after a downgrade and a second upgrade.

## Checking it

One simulated execution of 40 moves takes 0.3 to 2.5 ms. The model checker runs about 8,000 executions a second, against 300,000 states a second in the old
model, which therefore stays: it covers every interleaving of three starts, and the new one only one interruption.

The bugs are put back by a textual patch at configure time, so the library has no switches for them.

| Bug | Found by | After |
|---|---|---|
| Z1 | The model checker | 8,503 executions. 60,000 random ones missed it: the rotation must reach exactly one replica. |
| Z2 | The simulation | Seed 106 |
| Z3, a read error counts as a loss | The simulation | Seed 12 |
| Z3, confirmations are not recorded | The simulation | Seed 9 |
| Z4 | The simulation | Seed 56 |

The seeds on this page are those of the first version. It drew random numbers twice in each of three expressions, whose order of evaluation is unspecified, so the
ASan build ran other executions. Fixing that renumbered them.

## What the simulation found

The first two are in 0.4.0's rules too. The old model ran two origins only without a lost disk.

1. **A replica acknowledged two proposals** (seed 7,888). Two origins started at once and planned the same numbers. A replica stored one proposal, lost its
   disk, and stored the other, so both had a majority and issued one number twice. An unverified replica now counts towards that majority only if all
   replicas have stored the proposal. Recovery already needed all of them to answer in that case.
2. **An origin outbid its successor** (seed 10,866). A replica stored a successor's proposal and lost its record. The first origin saw the proposal on
   another replica, took it for a failed start since it was not marked as established, and outbid it through the emptied replica. Both origins then committed.
   An unverified replica now counts for nothing while another holds the proposal of a later start.
3. **One record made a corruption worse** (seed 8,701). A replica that had not finished its first sync lost that fact with its record, and then vouched for
   an old manifest. With separate marker files it would have kept it. A corrupt record now means the worst of every fact.

One finding is open, and costs only time (seed 34,528 of `SurvivesTwoOrigins`). The delayed proposal of a crashed origin can reach a majority after another origin has
become ready with a lower limit. That origin cannot outbid it, and confirms nothing until it restarts.

A review of the servers' switch to the machines, by a model, found two more. The migration omitted `state/unverified-epoch`, which I had taken for unreleased, so an
upgrade would have verified such a replica. And a corrupt record dropped a pending review; it now stands for a review of all revisions.

A cluster test under TSan found that a replica answered its admission before it had stored `verified`. After a crash in between, it could not confirm
while another replica was down. The simulation misses such delays, because it demands progress only once every node runs.

Wrong guesses in the simulation itself: it expected progress after the origin lost its disk before any replica had a manifest, and it took an
origin's unestablished extension for proof that its disk was the current one.
