# `zenith profile list` started pushes

**Found** by a model that tested sites.

**Symptom.** A site that ran only `app/aarch64` pushed `app/x86_64` after the command had run on one of its mounts.

**Cause.** A proxy takes any request for a trace bundle for a job's start.

**Fix.** The commands that inspect traces say so with `inspect` in `Zenith-Fetch`. A proxy of 0.5.0 ignores that.

**Test.** `test_inspecting_traces_starts_no_push` in tests/test_trace_distribution.py.
