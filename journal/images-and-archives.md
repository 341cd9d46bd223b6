# Container images, and the speed of each source

## Problem

Whiteouts were published as files, so what a layer deleted stayed. A plain tar took 2.3 times as long as its directory, and the
check for private files had slowed the republishing of many tiny files.

## Images

| Question | Options | Choice |
|---|---|---|
| Flattening | Run `umoci` and publish its directory; apply the layers to the archive's member table | The table. `umoci` is a dependency, needs root for owners, and alone took 11.9 s (one run) for an image that now publishes in 4.1 to 4.9 s. |
| Verification | Blob digests; `diff_ids` | `diff_ids`, which the old `docker save` format has too. |
| `/etc/shadow` | Refuse; publish; publish it empty; omit it | Omit and report. A refusal of every image would teach users `--keep-modes`, which leaks. An empty file is wrong content. Debian loses 14 entries, which no unprivileged job could read. |

A Debian image with a conda environment in a second layer (14,999 files, 428 MiB) equalled `umoci unpack` in content, modes,
owners and mtimes under `--keep-modes`, except for eight device nodes. bubblewrap and Apptainer ran it from a mount.

### What real images needed

A model's review found that the first version worked only on the tests' own tidy layouts. The rules now come from the OCI index
specification, Docker's `image/tarexport/save.go`, and Apptainer's OCI conveyor and action script.

| Question | Options | Choice |
|---|---|---|
| Docker 25's layout | Read `manifest.json` only if `index.json` is empty; always prefer it; merge both | Merge by configuration digest. The first option was the first guess, but the source shows that the OCI manifest is built from a map of foreign layers, so a tagged image can have none, or a wrong order. `manifest.json` has no index of platforms, so it cannot replace the layout. |
| Another architecture | Warn; refuse | Refuse without `--platform`. Nobody reads a warning in a pipeline, and every job would fail. |
| Variants | The publisher's CPU; the baseline | The baseline, because workers may be older. The index states the variant, which the configuration may lack. |
| A directory of mode 0711 | Omit its content; publish what others can read | Publish it. The catalog discloses the names, but omitting the files breaks jobs. |
| `Env`, `Entrypoint`, `Cmd` | One JSON file; Apptainer's scripts | Both. Values are quoted literally as Docker treats them, whereas Apptainer's own import evaluates arguments in a shell. Apptainer applies `--env` only after a script named `99-base.sh`, and runs a runscript without `/bin/sh` only if it contains one particular line. |

The scripts were first tested with `sh` alone. A model's review ran them under Apptainer 1.4.5, whose own shell interpreter turned the
value `it's` into `it\'s` (it keeps the backslash of `'\''` in an assignment) and CRLF into LF. The quoting now avoids both. The first
version also set `/.singularity.d` to mode 0755, which published the content of a private directory of that name; only files are added now.

### Two limits that were invisible

nginx refuses bodies above 1 MiB by default. The publisher took its 413 for a corrupt response and retried for 30 s. Smaller requests
cannot help, because one pack exceeds that limit, so it now fails at once and names the setting.

`zenith profile record` counted each page as a step and stopped at 750,000, which is 2.86 GiB. Merging a read with the previous step
would fix one sequential reader, but not two interleaved ones. The recorder now merges all steps whenever it reaches the limit, and
stops, with a warning, only if more than 500,000 remain. Two concurrent readers of 1.76 GiB each gave a profile of one step per file,
in 47 s and 123 MiB of memory (one run, on a loaded machine).

## Speed

Seconds, three alternating runs, with sources (except the gzip image) and origin on tmpfs. The load average on 32 cores was 47 to 79 in the first four
rows and 130 to 320 in the others, so only large differences mean anything, and rows are not comparable.

| Source | Before | After | Change |
|---|---|---|---|
| SciPy (827 MiB), directory | 3.95, 3.78, 2.83 | 3.80, 3.69, 3.18 | None |
| The same, plain tar | 3.58, 2.54, 2.59 | 1.74, 1.78, 1.73 | Read only the headers, then the content in place |
| 300,000 tiny files again, directory | 5.09, 6.47, 5.11 | 4.87, 3.27, 3.63 | Keep the first walk's listings and attributes. 19ae344: 2.99, 7.00, 3.21 |
| The same, plain tar | 3.75, 3.29, 3.53 | 2.38, 2.43, 2.98 | In place, through one descriptor |
| SciPy, zstd | 6.87, 6.31, 5.02 | 4.56, 5.16, 4.77 | Write the spool on another thread. An earlier series showed no gain. |
| SciPy, gzip | 7.16, 7.81, 7.86 | 6.89, 7.12, 8.71 | The same; one zlib thread precedes the publish |
| The image, OCI layout with gzip | | 4.87, 4.06, 4.53 | Layers unpack in parallel |
| The image, Docker archive | | 4.53, 5.06, 3.20 | |
| One file as directory, tar, gzip or image | | 0.03 to 0.07 | |

Reading in place first gained nothing for tiny files and cost 0.9 s more system time, because each member opened the archive.

`micromamba create` of Python and NumPy took 8.4, 11.8 and 7.5 s in a transaction, against 3.9 to 4.0 s locally with hard links and
3.6 to 4.7 s with copies. The guess was that FUSE round trips dominate. Answering CREATE, which saves one per file, together with
polling for 100 µs gave 8.6, 8.0 and 7.9 s: no measurable gain, so the polling was removed. A loaded machine rarely polls, so it
deserves a test on an idle one. In a profile, the installer had 71% of the CPU time and the main Zenith threads 20%. The publish
at the end took 1.9 s of one run of 13.3 s.
