# Where a server still trusts without evidence

Each row was built ([the patch](experiments/stricter-trust.patch)) and run against its expected failure in tests/known_bugs/test_trust_bugs.py and the related ordinary tests. None was kept.

| Bug | Attempt | Result | Why no narrower rule exists |
|---|---|---|---|
| No review of a revision that was forged at the replicas' upstream or on their disks | Demand a review after every recovery on a directory that is not intact | The expected failure passed, and 16 ordinary cases failed: the procedure for a lost signing key, the repetition of a lost rotation, and a rotation after a plain takeover or loss of a disk. | Signatures are deterministic, so the replicas have the same state as if the lost origin had committed that change. |
| An origin without `replica.pub` accepts unsigned confirmations | Always require signatures | Both rolling upgrades from 0.4.0 failed at their first publish. The expected failure's repository no longer got a voter. 0.5.0 also runs without the key, so its upgrade would stop in the same way. | Such a replica has no secret, so a forger can run the unchanged program in its place. |
| A new replica's URL is redirected to another holder of the key | Bind a URL only to a replica whose `--url` equals it | The expected failure passed, but both ordinary tests that were run got no voter, as would every replica without `--url`. | The origin sees the same as from a replica behind NAT. Only a new option could name the expected server. |
| A mirror of an origin without replicas restarts in isolation | Wait for an upstream | The expected failure passed, but a current mirror that restarted while its origin was down served no manifest. No other server is left then, so no new mount could start at any site. | The current and the old mirror have equally intact directories, and get no reply. |

These were not built:

| Bug | Why no fix exists |
|---|---|
| A forged `gc` report | A mirror has no secret, so a forger can run the unchanged program on a copy. A confirming replica could sign, but the command has only its URL, and so must accept the forger's claim to be a mirror. |
| Forged statuses to a mirror, or to a replica without its record | Neither knows whether its origin signs. It would have to refuse the unsigned statuses of 0.5.0, and a mirror also those of other mirrors. |
| A rolled-back origin without replicas reuses numbers after a reboot | Its machine then has the same state as after a power loss at the time of the snapshot. A publisher's record of revisions could narrow this further, and was not tried. |

These were narrowed: [a thief's takeover](bugs/thief-takes-over-without-review.md), [forged statuses](bugs/forged-statuses-start-stale-replica.md),
[reused numbers](bugs/rolled-back-origin-reuses-numbers.md), [decayed packs](bugs/replica-confirms-decayed-pack.md) and [purges at a proxy](bugs/proxy-stores-forged-purge.md).
