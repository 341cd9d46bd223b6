# The sweep of the finders' fault scripts

**Problem.** The 299 scripts with which models had reproduced bugs were last run before most features of 0.5.0. A failure can be a regression, or a
script that predates a deliberate refusal, and a script that fails in its set-up checks nothing. So each of those ran again as a corrected copy.

At 92560db4, six at a time at a load of 130 to 270 on 32 cores, 272 passed, 19 did not, and 8 need QEMU.

## Scripts that predate a decision

| Script | Decision | Corrected copy | The project's test |
|---|---|---|---|
| `cold_walk_reads_wrong_file` | `--allow` takes a rule, and the script gives it none | Passes with `--force` | `test_system_calls_stay_in_one_revision[cold]` |
| `tagged_mount_goes_backwards` | Z122: `--force` moves no tag back | Passes with `--move-back` | `test_mount_that_lost_its_cache_does_not_follow_its_tag_back` |
| `team_moves_foreign_tag` | Z15: a publisher needs `root.pub` | Passes with that file | `CommitTest.APublisherWithAPrefixMovesOnlyItsOwnTags` |
| `transaction_two_prefixes` | The same | The same | `test_team_writes_its_prefixes_in_one_revision` |
| `transaction_loses_inherited_group`, `transaction_supplementary_group` | The same | The same | `test_ordinary_user_keeps_groups_in_a_transaction` |
| `repeated_rotation_is_refused` | Z101: the repetition has no `--after` | Not run | `test_lost_rotation_is_repeated_despite_its_record` |
| `bind_mount_of_previous_mount_is_unpinned` | The job is refused | Not run | `test_job_does_not_start_beside_a_bind_mount_of_a_previous_mount` |

## Known issues

| Script | Row of docs/known-issues.md |
|---|---|
| `live_read_waits_like_pinned_job` | A program needs a file that a pinned job has asked for (Z86) |
| `undetected_restore_reuses_revisions` | An origin without `--replica` (Z5) |
| `archive_job_absorbs_traces` | A job starts just after a scan. This one is new. |

The last failed 2 of 6 runs, with a push of 11 and 6 MB instead of 4. The first guess was the script's fixed wait of 4 s. But the origin's refusal of a
scan's report does not reach [live traces](live-traces.md): the next job replayed 6,820 steps of `tar`, and reported 22 to 374 files too many. Its
reads and LAN bytes hardly changed. Ending the upload of a job that looks like a scan was not built: a dense job looks the same in its first packages.

## Scripts that need more than the sweep has

| Script | With that |
|---|---|
| `01_empty_symlink_target` | Passes with `python3-fusepy` |
| `downgrade_breaks_schedulers` | Passes with a package |
| The eight `autofs_*` | Seven pass on Linux 6.1. `autofs_program_map_is_unpinned` needs a mount that Z47's fix refuses, as `test_entry_is_pinned_in_every_form_of_map_file_and_refused_in_a_program_map` checks. |
| `memory_limit_kills_daemon` | Passes on Linux 6.1 |
| `kernel_request_timeout` | Not run: it needs a virtual machine with Linux 6.15 or later |

## Scripts with a time limit

These failed at that load, and no idle machine was free, so neither a regression nor its absence is shown. Version 0.4.0, built with `-O1`, ran later
at a load of 200 to 350.

| Script | Limit | 92560db4 | 0.4.0 |
|---|---|---|---|
| `switch_after_walk` | A job starts in 1 s | 1.25 s | 0.64 s |
| `mount_memory_limit` | Twice the time without a limit | 3.0 times, with no kill | 1.8 times |
| `warm_job_after_publish` | Twice the warm time | 3.3 and 2.5 times, with 30,400 to 33,100 requests | 12 times, with 30,500 to 31,300 |
| `separate_module_files_load_slowly` | 2 s | Killed after 600 s, without a result | Not run; see [tiny-objects.md](tiny-objects.md) |

## The second sweep

At c57c45a2, 15 at a time at a load of 150 to 500, 269 passed and 22 did not. The 8 that need QEMU did not run again. `switch_after_walk` (0.28 s),
`separate_module_files_load_slowly` and `01_empty_symlink_target` passed. The other 16 of the first sweep failed again: `mount_memory_limit` with
2.2 times, `warm_job_after_publish` with 3.1 times, and `archive_job_absorbs_traces` with 5 MB. Six failures were new.

| Script | Failure | Cause |
|---|---|---|
| `06_push_of_other_architecture` | The proxy pushed the release, in three of three runs | The script's own `zenith profile list` requests its traces, which counts as a first job. A copy without that command passes. The first sweep probably read the status before the push. |
| `concurrent_tags_stop_job_starts` | The set-up's own command got the conflict | The commands overlapped in the other order, and the conflict is Z122's fix. It passed alone. |
| `absent_object_requests` | 16 of 50 requests reached the origin, of at most 10 | Presumably the load: it took 82 s. Alone it took 3 s, and 1 did. |
| `unresponsive_origin_slows_every_repair` | An assertion of the set-up | Not found. It passed alone. |
| `stalled_cache_disk` | Correct reads in 15 s, with a limit of 15 | Presumably the load. Not repeated. |
| `rolling_restart_blocks_publishes` | The set-up's publish of a million files was not confirmed in 120 s | Presumably the load. Not repeated. |

## The scripts with a time limit, on cores with priority

At 09d37129, with priority over other work at a load of 40 to 130, `stalled_cache_disk`, `rolling_restart_blocks_publishes` and `warm_job_after_publish` passed.
`mount_memory_limit` varies too much there to show a regression. Under the limit, its jobs took 9.2, 6.5, 5.1 and 4.8 s, which is 1.9 to 3.7 times their time without it.
With an optimized 0.4.0 they took 5.0, 9.0 and 9.7 s, or 2.2 to 3.6 times. So both versions miss the script's limit of 2 on this machine.
