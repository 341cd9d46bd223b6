# Tags that expire

**Problem.** A tag retains its whole revision. One team's weekly tag thus kept another's nightly builds: an estimated 0.85 TB a year per build.

| Option | Verdict |
|---|---|
| A tag that retains one path | A job that is pinned to the tag could lose the rest of its tree. |
| An expiry date that mounts and replicas apply | A wrong clock would stop jobs, and nothing else expires by the calendar. |
| **A lifetime in the origin's run time, which `gc` applies** | Chosen. It is an ordinary removal, so old workers see nothing new, and the revision then stays for `--keep`. |

The deadline is part of the tag's history, so a change of it conflicts with a `gc` that has already selected the tag. It names the tagged revision, because an origin of
0.4.0 moves a tag without updating the history. Any publisher may repeat another's `zenith tag`, so changing a lifetime needs `--move-tag` and the tag's owner.
