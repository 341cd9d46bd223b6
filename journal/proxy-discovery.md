# `--proxy auto`

**Problem.** Cloud nodes and laptops have no fixed site. Version 0.4.0 took `auto` for a host name, and ignored `http_proxy`.

Only the last option was built.

| Where the table is | Why not |
|---|---|
| WPAD and a PAC file, as the grid has for CernVM-FS | It is unsigned, and needs a JavaScript interpreter in every worker. |
| A field of the key list, like the published replicas | Each change of a site would need the offline root key, and every worker would fetch the table. |
| A separate signed file on the replicas | Another format, key and replication path |
| **A file in the repository** | It costs about five round trips at each start. In return it needs no new format, and a publisher's key can be limited to its path. |

The fetcher's proxies are fixed for its life, so a mount selects again only at a reload, which jobs do not notice. `auto` allows direct requests,
because a wrong match or a change of network must cost only time. A table with any malformed site is refused whole: a misspelled condition would
otherwise match every machine. The table matches local addresses, since a node behind NAT cannot learn its public one without another service.
