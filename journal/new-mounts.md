# A new mount at an idle site, or beside a paused proxy

**Problem.** A proxy stopped polling two minutes after the last request, and served its copy for up to a minute more. A restarted one
made the first mount wait for the WAN. A paused proxy accepts connections, so each new mount waited for the stall time of 1.2 s.

| Mount and first listing, two proxies, WAN of 100 ms, a loaded machine | 514d599 | Now |
|---|---|---|
| The first at new proxies | 0.29 s | 0.06 s |
| Later ones | 0.06 to 0.11 s | 0.08 to 0.10 s |
| One proxy is paused | 1.66 to 1.76 s | 0.08 to 0.22 s |

**Following.** Every proxy fetches each root catalog, not only its owner, because the owner may be the one that is paused. That costs
one small object per proxy and publish. A static server cannot hold a poll, so its copy may be a second behind. An idle site's first
request therefore still fetches the manifest from such a server, as it did before.

**A side effect** that a test found: the root catalog's miss had told a new mount that its site is cold. Now the next miss does, as on
any older mount.

| Option for the paused proxy | Verdict |
|---|---|
| A shorter stall time for every request | Rejected on paper: in a storm, slow proxies would get their load twice, and the WAN each pack |
| A health request to each proxy at the start | Rejected on paper: the requests for the manifest and the index already reach each one |
| **Demote a proxy that has never responded after 100 ms, if another has** | Chosen. Its first response restores it, so an overloaded proxy loses only the requests of that interval |
