# `tar` stores files as hard links to unrelated files

**Found.** By a model that tested the client.

**Symptom.** A job under a memory limit archived 150,000 hard-linked files. Six names became links to a file with other content, and `tar` exited with 0.

**Cause.** Once the kernel had dropped an inode, another file could get its 32-bit number.

**Fix.** The mount records every number that it assigns. [inode-numbers.md](../inode-numbers.md) has the design and its cost.

**Tests.** `InodeTableTest.ForgottenFilesKeepDistinct32BitNumbers`, `FilesBeyondTheNumberTableKeepDistinct64BitNumbers` and
`NumbersOfAnEarlierVersionStayReserved`.
