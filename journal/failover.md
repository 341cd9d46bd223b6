# Source selection, failover and freshness on a worker

> Its hedging and retries are superseded by [failure-model.md](failure-model.md) and [fetch-state-machine.md](fetch-state-machine.md).

**Problem.** A worker has several proxies and several replicas, any of which may be dead, paused, lagging, cut off or
corrupt. It must get verified bytes or fail in bounded time, and 5,000 workers reacting alike must not make things worse.

[failure-model.md](failure-model.md) later replaced the probes and delays of the next two sections.

## Hedging

The textbook hedge repeats a request after a latency percentile. That is wrong here: a proxy sends nothing while it
fetches a miss, so "slow" usually means "waiting for the WAN", and a second proxy would fetch the pack again. The limit
is 1.05 WAN fetches per pack.

| Option | Verdict |
|---|---|
| Hedge to the next proxy after a fixed delay | Rejected on paper: a first pack takes 0.8 s on a new WAN connection, so any useful delay doubles those fetches |
| Wait for the 20 s timeout | Misses the 2 s limit for a paused proxy |
| **After 0.3 s of silence, probe `/health`; fail over if that too is silent for 0.8 s** | Chosen. One probe per proxy at a time. Any HTTP status counts, so it works with Squid |

If the proxy is alive, the replica is suspected after 3 s and the request is repeated with another one. Single packs
were seen to take 2.3 s on a healthy but congested WAN, so a shorter delay would move sites to distant replicas.

**A bug that the history checker found.** A replica that served manifests but stalled on objects cost 3 s on every
miss. The proxy answers all waiters once any replica delivers, so the first request, which named the stalled replica,
succeeded and earned it the credit. And its next manifest would have restored its rank within a second anyway. Now a
hedged request blames its replica even if it wins, and the demotion lasts 10 s, doubling.

**A second one: the 3 s were too long for a short manifest lifetime.** With a lifetime of 5 s, a mount took 6.2 s to adopt a
revision while its preferred replica stalled. By its log it saw the manifest after 2.5 s, at the next poll of another replica, and
then waited over 3 s for the root catalog. One of the other replicas had just been demoted for a forged manifest, and health ranks
before revision. A test with two stalling replicas and a demoted good one reproduces a late adoption.

| Option | Verdict |
|---|---|
| Fetch a revision's catalogs from the replica that announced it | The first idea; rejected on paper. A replica that stalls on objects announces revisions too |
| Rank by revision before health | Rejected on paper: one replica that dies while it is ahead would delay every fetch of old content |
| A shorter delay for all repositories | Rejected for the congested WAN above; a lifetime of 60 s does not need it |
| **A fifth of the lifetime, between 1 and 3 s, and three polls per lifetime instead of two** | Chosen. By arithmetic, the case above takes 1.7 + 1.5 s: a proxy holds back the second request for 1.5 s |

## Retries

- A fetch tries untried routes at once, the least suspected first, at most 12 per round. Rounds are 0.1 to 1.6 s apart,
  with jitter, for 20 s, so a job outlasts the restart of its only proxy.
- Two rounds of nothing but 404 or bad data end the fetch early. Bad data is first requested again with `no-cache`.
- After one fetch has timed out, later ones give up after one round until anything succeeds. Without that, an offline
  read would take 40 s, because the kernel repeats a failed read-ahead.
- A request that joins a running fetch gets its own if that fails, so no outage leaves an error behind.
- A failed source is ranked last, never excluded.

Direct access is off by default: when a site's proxies fail, 5,000 workers would each pull their 3 GB across the WAN as
whole packs, and the replica serves other sites too.

## Ranking replicas

Latency comes from manifest polls, or from the Zenith proxy's own measurement, since its cache hides the WAN. Object
latencies were not used: they include queueing. Latencies within 50% plus 15 ms count as equal and keep the configured
order, because Squid caches by URL, and workers that disagree would fetch each pack once per replica.

## Freshness

- A mount asks all replicas at once. It waits for a majority plus 50 ms, or 1 s after the first answer, so one paused
  replica of three costs 50 ms. The key list and the root catalog are fetched together: two round trips in all.
- One-second polls were planned; long polls of 5 s replaced them, with fewer requests and no waiting. Other proxies get
  plain polls, since they would cache each query string separately.
- Every replica is also polled three times per lifetime. **A wrong guess:** that subtracting `Age` is enough. The checker
  showed that the cache then revalidates exactly once per lifetime, which leaves no time to fetch and switch. Polls now
  send `max-age` of half the lifetime.
- The record of the newest manifest is two files overwritten in place. Write-and-rename needs free space, so a full
  disk would have forced a choice between going stale and risking a step backwards after a restart.

## Catalogs during an outage

A test that kills a mount's worker while the origin is paused failed in one CI run: the new worker answered `EIO` for `/`. The kill
came 25 ms after an adoption. The manifest was on disk by then, but the root catalog was still in a batch of cache writes, which
waits for up to 25 ms. A catalog is now written before its first use; prefetched ones stay batched.

Reading that code showed a second way to lose the root. A decoded catalog is used from memory, so the disk cache saw it as unused
and evicted it, which left every cached block unreachable after an offline restart. Catalogs in memory now count as used, up to an
eighth of the cache. Both cases have a unit test that fails without the change. Cache writes are still not synced, so a power
loss can lose recent catalogs.

A third way came with preloading, which keeps a daemon alive for about a second after `umount`. An immediate new mount found the
cache locked, took an empty subdirectory, and served nothing offline. A longer wait for the lock would not cover a container that
holds the old mount for days. A mount now also reads the other subdirectories, which needs no lock because every entry is verified.
