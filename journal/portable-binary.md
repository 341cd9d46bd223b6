# One program for every worker

## Problem

The packages depended on about 50 shared libraries of Debian 12, and the source does not compile against those of
Enterprise Linux 9, which most workers run. Loading the libraries was also most of the start of a process, which every
pinned job pays, and a job's `LD_LIBRARY_PATH` could replace them.

## Options

| Option | Outcome |
|---|---|
| Static glibc too | Not built. Name resolution would lose the host's NSS modules, and the clock tests need `LD_PRELOAD` |
| Compile everything with conda-forge's compiler and glibc 2.28 | Not built. CI would compile the project and every library once more, and the tested objects would not be the shipped ones |
| Link Debian's static archives, and relink the same objects against glibc 2.28 | Chosen. The relink takes 5 s, because ccache has every object |

The ordinary build links the same archives, so tests and benchmarks differ from the packages only in the glibc that they were
linked against. This reverses a decision in [command-latency.md](command-latency.md): a security update of OpenSSL or
libarchive now needs new packages.

Debian has no archive of four libraries. spdlog and toml++ are used header-only, in one source file each. fmt and
prometheus-cpp are built from Debian's source packages, which leaves every compiler option unchanged.

Objects compiled for glibc 2.36 call functions that 2.28 lacks. `packaging/glibc_compat.cc` supplies them, and all but four
are plain system calls. `pthread_cond_clockwait` cannot be emulated exactly, so the replacement calls the host's where there is
one. Two `posix_spawn` actions cannot be added from outside glibc, so `SpawnProcess` now forks.

A shared object links even with undefined symbols, so a successful link proves nothing about the Slurm plugin. The package test
therefore looks for symbols without a version too.

## Start of a process

`zenith --version`, 300 alternating runs on 32 vCPUs with a load average of 120:

| Program | Median, ms | p90, ms |
|---|---|---|
| `/bin/true` | 1.8 | 4.7 |
| 19ae344 | 22.0 | 40.7 |
| Static archives, and no libcurl | 5.9 | 10.4 |
| Also defining only the selected subcommand | 5.4 | 10.0 |
| The same, linked against glibc 2.28 | 5.7 | 10.4 |

The gains of static linking and of dropping libcurl were not measured apart. Defining every subcommand was 63% of the 5.9 million
instructions, yet only a tenth of the time. The packaged program loads two more libraries, `libdl` and `libpthread`.

## FIPS mode

With `default_properties = fips=yes`, importing an Ed25519 key fails, which was reported as a wrong signature. A private OpenSSL
context would have ignored the administrator's policy, so Zenith instead checks for its two algorithms when it parses a key. A
check in `main` would have added OpenSSL's initialization to every `zenith run`.
