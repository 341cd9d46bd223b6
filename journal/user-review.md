# Review as a new user

A model that had not read the source typed the guides' commands: a release manager's day, then a site administrator's,
as root and as an ordinary user. Then came the variants that users produce: trailing slashes, relative paths, `localhost`,
nodes started in any order or restarted at once on their port, a static web server as the source, closed pipes, Ctrl-C,
and key, TOML and profile files as editors save them.

No wrong byte appeared. Every start order and immediate restart (SIGTERM and SIGKILL) worked, as did recovery of an empty
origin, key rotation under a live mount, and offline remounts. The findings were at the edges of the command line.

## Commands that did harm

| Typed | What happened | Now |
|---|---|---|
| `gc --keep 14` | Kept 14 seconds, so it expired the revisions of running jobs | `--keep` and `--grace` need a unit, except for 0 |
| `publish hotfix --path sw/latest --overlay` | Replaced the link `latest` by a directory that held only the hotfix | Refused |
| `cp sw/v1 sw/` | Advised `--force`, which replaces all of `sw` | The message says to name the copy itself |
| Ctrl-C while `mount` waits for a replica | The command ended, but its daemon stayed and mounted later | The mount is cancelled before the command returns |

Following the link in `--overlay` was the alternative. It was rejected because a publisher's prefixes and the conflict
check apply to the path as written.

## What was missing

- **One file as a source** was refused as a damaged archive. An explicit option would need no detection, but
  `publish setup.sh --path sw/setup.sh` is what users type. Detection has two risks, and each has a guard: a failed
  download named `v2.tar.gz` stays an error, and a file never replaces a directory. The first version took a file of
  zeros for an empty archive; that now holds only up to 10 KiB, the size that `tar` writes.
- **Moving `latest` back** needed a source. `--symlink`, `--add` and `--remove` now work alone.
- `zenith help`, `rm -r`, `cp -r`, `gc -n`, an absolute path in `probe --read`, `HOST:PORT` without a scheme in `status`,
  `check`, `gc` and `prefetch`, and trailing spaces in a profile.

## Unclear output

- Usage lines showed every required argument as optional, and a misspelt command was "not expected".
- `status` printed the raw manifest, byte counts and Unix times in alphabetical order, and its list of servers omitted
  why one was not serving.
- `publish` showed unchanging upload counts for the 30 s in which it waited for replicas.
- A publish to a replica was "damaged"; one to a static web server was retried for 5 s.
- `cat | head` printed "Broken pipe". Several usage errors had exit code 1.

## Documented, not changed

- An offline remount gave `EIO` for a tree that had just been read. The first guess, lost cache writes, was wrong: other
  mount namespaces on the machine held copies of the old mount, so its daemon kept the cache's lock and the new mount
  began in an empty subdirectory. In a private namespace, three immediate offline remounts took 31 to 42 ms each and
  read from the cache. Reading another process's cache would close this gap; `zenith reload` avoids it.
- `tar c missing | zenith publish URL -` publishes an empty directory, because `tar` writes a valid empty archive. The
  guide had promised that any failing producer publishes nothing.
- A mount in a user namespace outlives the shell that made the namespace.
- A sparse file of 5 GiB took 14 s to publish on a loaded machine, because its zeros are hashed on one core.
