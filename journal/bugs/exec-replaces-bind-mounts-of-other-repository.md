# `zenith exec` replaced the bind mounts of an unrelated repository

## Found

A model found it while testing the fix of [exec-leaves-bind-mount-live](exec-leaves-bind-mount-live.md). No release has it.

## Symptom

The host had repository A at `/sw` and bound `/sw/app` at `/opt`. With repository B `--at /sw`, `/opt` showed B's files.

## Cause

`AdoptCoveredBindMounts` took any covered Zenith mount for one of the job's repository.

## Fix

If there is such a bind mount, `zenith exec` compares the statuses of both mounts: they need the same name, and the same root key or a
common replica URL. If the host's mount fails or does not answer in 10 s, its bind mounts stay, with a warning.

## Tests

`test_bind_mounts_of_another_repository_keep_their_content` and `test_job_starts_with_a_warning_beside_the_bind_mount_of_a_dead_mount`.

## Cost

One child process and two status requests at the start of such a job.
