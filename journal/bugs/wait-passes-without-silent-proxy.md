# `sites --wait --pushed` ignored a proxy that had died during its push

**Found** by a model that tested the prefetching. 0.5.0 has it.

**Symptom.** A minute after one of two proxies was killed, the wait exited with 0, and the table showed "45.5 MiB of 45.5 MiB (complete)" for a push of 76.3 MiB.

**Cause.** The wait read the site's summary, which omits silent proxies. `--max-silence` applied only to their revision.

**Fix.** `FindPushObstacle` checks each proxy that has reported within `--max-silence`. The table calls such a push `partial`.

The same tester found that a push beyond a proxy's latest 32 is never accepted. Origins and commands of 0.5.0 reject a longer list, so that bound stays. The message now names it, instead of denying the push.

**Tests.** `UnfinishedPushOfASilentProxyIsAwaited` and `FullListOfPushesDoesNotShowThatAReleaseWasNotPushed` in src/grid/reports_test.cc.
