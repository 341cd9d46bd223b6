# Which caveats were faults

## Problem

A caveat that describes a wrong result, a loss or a leak under default settings is a fault. A model reread the caveats of
docs/guarantees.md and of this journal against the project's requirements, at 993cbf0.

## Fixed

| Caveat | Options | Choice |
|---|---|---|
| A restore into the origin's directory can go unnoticed, and an origin without replicas then reuses revision numbers. Of seven commands, `rsync -rc`, `-rc --inplace` and `-r --inplace` always went unnoticed, and `-a --inplace` did after quick commits, which advance the manifest's mtime. | Compare the manifest's ctime with its mtime: a slow `fsync` would look like a restore. Flush a record before and after each commit: two more flushes. | An unflushed record of the manifest's revision, inode and ctime. A record that lags proves nothing, so a crash is no restore. The price is that `chmod` of the manifest counts as a copy, as `chmod -R` did already. |
| A server that first writes after a transaction's timeout loses that write. | Any listening socket was taken to mean "acts only for clients". Sending SIGTERM would save a flush at exit, but not a write on a timer. Refusing every process would refuse each build that signs something. | Only the key agents of GnuPG and OpenSSH may remain, by name. A build server that is left running now refuses the publish; the message names it, and the work is kept. |
| An image's `Env` is published, with any token in it. | Omit `Env`: programs need `PATH`. Refuse the image: `--exclude` would then drop all of `Env`. Match `TOKEN` anywhere in a name: it would drop `BEARER_TOKEN_FILE`. | Variables whose names end like a credential, and URLs with a password, are treated as the image's private files are. This is a heuristic: a secret under another name is still published, as it is in a readable file. |

A second model's review changed two of these:

- The ctime, of the manifest or of the lock file, made `chown -R`, `cp -al` or a reset of atimes stop an origin's publishing at its next start. The
  record now holds the manifest's birth time, and overrules the lock file. It is overwritten in place, so a return to a snapshot of hard links is
  still detected. Only a filesystem without birth times keeps the ctime.
- `ALLOW_EMPTY_PASSWORD=yes` and `NSS_WRAPPER_PASSWD=/tmp/passwd` were omitted. A Boolean or a lower-case absolute path now counts as a setting.

## Narrowed

The link guard searched no deeper than the removed path. It now continues until it has read 1,000 directories. It cannot be complete: that needs a
walk of 900 million entries for each removal, or an index of link targets that every retargeted link invalidates. A missed link is no wrong
result either. The revision is what the release manager asked for, and `rollback` restores the target.

## Kept

| Caveat | Why it stays |
|---|---|
| A rollback of the block device of an origin without replicas | No byte on the machine differs from a legitimate state. |
| A mount that loses its cache and reaches only older replicas starts on an older revision | It has no record, and equals a new mount. |
| Exit code 3; a lost, unconfirmed key change | The origin has not confirmed them. |
| A replaced origin that keeps running; a stolen key; all clocks ahead | No node can distinguish them from the correct case. |
| A pack that becomes corrupt without a write | Every reader verifies it, so it costs a repair or `EIO`. |
| A job on an expired revision; a moved file after 256 revisions and a remount in an outage; a read that waits with a job; a killed supervisor | Each gives an error or a delay, and no wrong byte. |
| `tar c bin missing` in a pipe, for a new release | The archive equals an intended one. |
| A walk of the live tree by a caller that the daemon cannot observe | It is a wrong result, but the only remedy would detach working directories in every new release ([walk-restart.md](walk-restart.md)). Pinned jobs are unaffected. |
