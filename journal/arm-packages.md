# Packages for 64-bit Arm

## Problem

`packaging/glibc_compat.cc` refused every architecture but x86-64, so Arm workers had no package. Six of EESSI's 18 CPU targets are Arm.

## Decision

Cross-compile with Debian's compiler against Debian's arm64 archives, unpacked into a directory, and link against conda-forge's glibc 2.28,
as [for x86-64](portable-binary.md). A build under emulation was not tried. Multiarch packages would change the build machine.

qemu-user cannot test a mount: in a first run, the tests that need `openat2`, FUSE's ioctls or shared mappings failed or hung there. Those
suites run under qemu-system. Debian 12 has no kernel with 64 KiB pages, so the script builds a small one from Debian's source.

## What the code assumed

| Assumption | Finding |
|---|---|
| System call numbers | AArch64 has no `stat` or `lstat`, so the replacements for glibc 2.28 now call `newfstatat`. The literal numbers, from 428 up, are the same everywhere. The walk guard knows no 32-bit Arm calls, and treats them as unidentified. |
| Page size | Stores, listings and `INIT` ask the system. Traces and one counter use units of 4 KiB, which affects no result. With 64 KiB pages, a job's checksums matched with and without a trace. |
| Memory ordering | Read, not tested, since QEMU on x86-64 keeps that host's order. Release stores order the shared state for a successor, which reads it after the writer has exited. The journal's one concurrent load acquires, and a torn trust record fails its verification. |
| Order of arguments | **One bug.** The encoder of traces counted a set's steps and moved its traces in one call. GCC evaluates from the right on x86-64 and from the left on AArch64, where an oversized trace became empty instead of shorter. A search for calls that both move and use a variable found no other. |

## Results

`scripts/test-aarch64` passed whole at f5b528cb: 816 unit tests under qemu-user, 97 in the virtual machine, and `tests/aarch64_system.sh`. No real Arm
machine was used.

A second run, at 92560db4 and a load average of 130 to 480, did not pass whole, and found no fault of the product.

| Part | Result |
|---|---|
| The packages and `tests/aarch64_system.sh` | Passed |
| qemu-user | 940 of 943 passed. Two `WorkerCacheTest` cases failed because qemu-user opens its library directory for `/`; they now run in the virtual machine, and pass. `UpstreamBalancerTest.FetchesLeaveTheNamedUpstreamIfAnotherIsMuchFaster` failed, probably because its fast upstream took over 600 ms. |
| The virtual machine | 75 passed, and the run was stopped within `RevisionSwitchTest`, which was too slow at that load. One `PreloaderTest` had a cache too small for 64 KiB pages, and passes with its fix. |
