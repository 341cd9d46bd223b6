# Freshness and health of a mount

## The problems

Directed schedules showed these at 19ae344. Random faults had found none, because the checker excused every step back
after a cache loss and never read `zenith status`.

| Schedule | Before | After |
|---|---|---|
| A mount with an empty or old cache; current replicas answer after 0.15 or 1.3 s | 4 of 4 went back | 0 |
| A cut-off replica with a 400-day-old manifest | `probe --max-age 30s` passed | fails |
| The origin loses an unconfirmed `key add` that a worker saw | frozen for good | follows |
| 300 lookups of a mistyped revision | 300 upstream requests | 3 |
| Links planted in a cache that another user owns | 4 of 7 targets overwritten | 0 |

## Signed timestamps

| Option | Verdict |
|---|---|
| An expiry time in the manifest, signed again regularly | Released nodes refuse a second manifest with one revision number. |
| An empty revision every minute | Each would cost every worker an `fsync` and a switch. |
| A separate file, as in TUF | Works on static servers, but doubles the polls. |
| The file, and a copy in a header of each manifest response | Chosen. No extra request unless the server is static, and caches store the header with its manifest. |

- Ordering timestamps by time alone sticks to one from a clock that was ahead. Taking the one nearest to the local clock
  fails if that clock is wrong. A serial number does not survive the loss of the origin's disk. So a later one wins, and after
  30 s without one, any that was never offered before.
- A route through a released server delivers no timestamp, and neither does a replica that withholds it. Failing the probe
  at once would drain sites during an upgrade; never failing it would leave the hole open. The signed publish time is
  the fallback, with a limit of seven days.

## How long a new mount waits

The first idea was to stop waiting at a recent timestamp. It is wrong: a replica that was cut off a moment before the publish
has a recent one too. A majority of the configured URLs, the old rule, proves nothing if some are mirrors. Only a majority of the voters,
or an origin that has none, covers every confirmed publish, so servers now say in a header whether they count. The 250 ms after
a quorum are for an unconfirmed revision, which a single replica may hold.

Median time of `zenith mount` with an empty cache, five alternating runs, on a loaded machine. Round trips were 20, 100 and
250 ms. The new binary is also linked statically, which explains its lead in the first row.

| Servers | Route | 19ae344 | Now |
|---|---|---|---|
| Three voters | Zenith proxy | 54 ms | 39 ms |
| Three voters | direct | 209 ms | 298 ms |
| Three voters, the farthest silent | Zenith proxy | 98 ms | 295 ms |
| Three voters, the farthest silent | direct | 206 ms | 400 ms |
| Two mirrors and a silent voter | Zenith proxy | 88 ms | 535 ms |
| Two mirrors and a silent voter | direct | 192 ms | 3,048 ms |

The proxy shortens the last case because it remembers that an upstream timed out. A new mount cannot.

## Lost revisions and key lists

A worker that stepped back from a lost revision would break monotonicity, and cannot tell a loss from lagging replicas. The origin
can: after a gap in its numbers it commits an empty revision, which also rescues released workers.

A worker leaves a lost key list for a higher revision whose signer that list permits, or the same root key has listed since. The price:
a thief with both a retired root key and the current signing key can move a worker to a chain of the thief's own. Replicas always had this rule.

A lost *revocation* is deliberately kept. To the worker, an origin that goes on with the revoked key looks exactly like its thief.
A second signature by the new key on the timestamp was considered. It would make workers trust a key again that an operator
had reason to revoke, and any replica with the lost list would void their revision anew. The probe fails until the command is repeated.

## Health

Failing for a fixed time after an `EIO` is either too short for an idle, drained node or too long after a recovery. Clearing the state at
any successful fetch hides one missing pack. So the mount keeps the objects whose fetches caused errors, and retries them itself.

## Tags

A rate limit that skips refreshes would make a moved tag resolve wrongly, so it applies only to names that the adopted revision lacks.
A known tag always gets a refresh, which behind Zenith proxies stays on the LAN. For offline use, fetching the revision index at every adoption would
cost every worker on every publish. Recording the manifest under which a tag last resolved costs only the users of tags.

## The cache directory

Refusing a directory that another user owns is simpler, but breaks existing mounts and an unprivileged mount daemon. Instead every
file opens relative to a descriptor, one component at a time, with `O_NOFOLLOW`. The link count is read through the name, not the
descriptor: the owner could remove a hard link between `open` and `fstat`.
