# The origin at scale

**Problem.** Three costs grew with the repository or with a publish, and delayed everybody's publishes.

| Cost | Change | Rejected |
|---|---|---|
| An empty origin took over 99.9% of its copy from one replica, because a fetcher prefers one source | Each object goes to the replica with the fewest bytes in flight. After a failure, the ordinary fetcher takes that object. | Striping every sync: a stalled replica would hold up a takeover for 5 s, where the ordinary fetcher hedges. |
| One thread rebuilt the deduplication index | Eight threads index the next 32 catalogs of each level. The walk still marks a catalog after those below it, so it resumes after a stop. | |
| A commit walked its new catalogs under the lock, and hashed the packs again beyond 262,144 objects | The verifier has read them all already. It checks their presence before the lock, and passes the commit the graph of catalogs. A purge or any corruption mark voids that. | A larger cache of verifications keeps the walk under the lock. Adding the catalogs to the complete set early would break its meaning for purges and `gc`. |
