# Where a server still trusts without evidence

These designs were considered after the fixes to recoveries, votes and waits. None was built or measured.

| Bug | Design | Obstacle |
|---|---|---|
| Forged statuses make a starting replica serve an old manifest | Verify the siblings' signatures with the own `replica.key` | The origin's status has no such signature, and names the revision to hold. Siblings without the key, or with the next one, could not catch up while the origin is down. A fresh timestamp would close both, and is absent in that outage. |
| Forged heartbeats delay a takeover | Sign the epoch, the replica's instance and a counter | A replica must learn from a signed offer that its origin signs, or it would take an origin of 0.5.0 for lost. That changes the offer. |
| A standby or an emptied origin demands no review of forged revisions | Demand one before every key change after a takeover | A thief's epoch equals a restart of the origin, so every ordinary rotation after a takeover would need a restart with `--accept-recovered`. |
| A replica confirms a `tag` or `cp` of a decayed pack | Hash what the new revision names anew | A replica sees no change set, so it would compare the trees and tags at every adoption, and hash for up to 10 s before each confirmation. |
| An origin without `replica.pub` accepts unsigned confirmations | Refuse them without `--allow-unverified-replicas` | The first step of an upgrade from 0.4.0 would stop all publishes. |
| A new replica's URL is redirected to another holder of the key | A key per replica, or a name beside each `--replica` | It needs new options, since nothing else tells the origin whom to expect. |
| A rolled-back origin without replicas reuses numbers | Each publisher sends the highest revision that it has seen | Only a publisher with a stored record would, so it narrows the bug, and does not end it. |
| `zenith usage --unused` lists a release that is newer than the period | Omit it by its publish time | The manual promises that list, so it needs an option or a further column. |
