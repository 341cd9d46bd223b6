# What a command may rely on

Over twenty bugs had two causes. Six paths exited with 0 without a commit, and none asked whether the head was confirmed. And each command decided by itself
when it had begun, and what to do if its session moved to another origin.

## A result without a commit

| Option | Outcome |
|---|---|
| Repeat the last commit by its publish id | The import did this. It needs the same publisher and operations, so it failed behind any later commit. |
| Commit an empty revision | Right with every origin, but a periodic `--if-changed` would fill the log. |
| Ask whether the revision is confirmed | Not enough: a replaced origin's head was confirmed once, and `rm --allow missing-path` would miss a path of the successor. |
| Also demand a quorum that has answered since the session began | Chosen: request 10. It waits for the next poll, at most 1 s. |

An origin of 0.5.0 refuses that request, and the client then counts the replicas in its status.

## A session that moves

| Option | Outcome |
|---|---|
| Compare URLs | The former rule. It sees nothing behind a load balancer. |
| Compare epochs | The begin reply has none, and a restart starts an epoch too. |
| A quorum for every begin request | One more WAN round trip for each command, and no commit at all during a partition. |
| Compare the sessions' signed manifests | Chosen. It needs no change of the protocol. |

With the same revision, nothing that the command has read can differ. With another one, a change without content starts over (`RunAttempts`), unless its id is
applied. A change with content continues, because its source may be a pipe and the origin compares what it writes with its base.

All attempts share a `CommandState`, so conflicts count from the first one. The first version of this missed a case, which an existing test found: a second
attempt of `tag` took a colleague's move of the tag for its own result. A purge never selects other content in a second attempt.

## Purges

A change overlaps a purge if `purge_revision` exceeds the revision at which its content was read (`CheckNoPurgeSince`). Refusing every such change would be the
simplest rule, but a full purge would then fail all running publishes. So the origin admits a put or overlay whose uploads it has compared with the purge's
fingerprints, and nothing else. A transaction compares its work with the purged content itself.
