# A walk during a long switch got the daemon killed

**Found by** a model, from the code.

**How it showed.** Under 128 MiB, a switch waited for a thread while four jobs walked 2.4 million files. The table reached 84 to 94 MiB instead of 15, and the kernel killed up to four daemons.

**Cause.** No node was freed during a switch, so that the IDs in its plan kept their meaning.

**Fix.** A switch holds only the nodes that the table has listed for it. Their ancestors stay through their references.

**Test.** `InodeTableTest.SwitchHoldsOnlyTheNodesThatItHasListed`.
