# Learning traces at the origin, and pushing releases

> Its rules for keeping traces are superseded by [trace-selection.md](trace-selection.md), and those for nearby packs by
> [trace-inheritance.md](trace-inheritance.md).

## Problem

On 100 machines, an application's p99 start was 27 s by default and 9.6 s with its exact profile, but nobody records profiles for 50
publishes a day. A prototype that published traces as profiles showed where the gain lies, over 60 programs at 100 ms and 1 Gbit/s:

| | Times local disk |
|---|---|
| Defaults | 3.16 |
| Traces alone: seen, unseen program | 2.29, 2.41 |
| Only the traces' packs at the proxy beforehand | 1.70 |
| Both | 1.35, 1.40 |

So the push matters more than the replay, and it needs traces for a release that nobody has run. Of scipy's bytes, an old release's traces
covered 16% by content hash, 22% by exact path, and 92% by path without version digits.

The figures below are single runs on a machine with a load of 30 to 80 on 32 cores. They use twelve page-exact traces of each of four conda
environments, and of an older build of each.

## What is a release?

Only the last of these was built. The others fail on layouts that are now cases in `release_splitter_test.cc`.

| Rule | Fault |
|---|---|
| The deepest directory that holds all reads | One `setup.sh` puts every job of the repository into the same dozen slots. |
| The outermost or innermost name with digits | Spack's `gcc-12.2.0` holds thousands of packages, and `lib/python3.12` cuts an environment in two. |
| The directory of each publish | A tree that is published whole has no parts. |
| **Install prefixes by the catalogs' subtree counts; else version names and how widely the job reads** | A job that reads one corner of an unusual layout creates a nested release. |

Inheritance compares paths and does not rely on this rule, so a wrong split costs only lookahead at a border.

## Which reports are the same program?

The first version compared sets of 128 KiB regions, with a tolerance of 3%. It kept all 12 of scipy's programs, but only 8 of ROOT's, which
differ in the pages that they touch within the same large libraries. Requiring the same of files, and of pages for exact reports, keeps 10.

At first a report could only correct the trace that was nearest to it. That is often an exact trace of a similar program, so inherited traces
stayed. The report now corrects the nearest of those that it may replace, and needs 85% of its files instead of 90%. These two changes were
measured together. Inherited traces that remain after one exact report of each program:

| | scipy | ROOT | torch | gcc |
|---|---|---|---|---|
| Inherited | 12 | 10 | 8 | 12 |
| Nearest of all | 4 | 8 | 5 | 3 |
| **Nearest replaceable** | 1 | 2 | 3 | 3 |

Eviction by votes alone would let a flood win, since votes are free. So age protects twelve slots, and votes decide only the other four.

## What to push

The mapped traces name almost exactly the packs that the new release's jobs need, but each miss is a WAN round trip. Each cell has the MiB
pushed, the MiB that none of the twelve programs reads, and the packs that they miss in sum.

| Packs | scipy | ROOT | torch | gcc |
|---|---|---|---|---|
| Those of the mapped ranges | 172, 0, 22 | 470, 1, 49 | 236, 1, 10 | 169, 1, 1 |
| Plus all of each rebuilt file | 183, 11, 22 | 561, 87, 16 | 321, 84, 0 | 179, 12, 1 |
| Plus files that the predecessor lacks, in traced directories | 198, 12, 6 | 481, 13, 49 | 256, 21, 10 | 169, 1, 1 |
| Plus gaps of up to two packs | 186, 8, 15 | 517, 43, 16 | 264, 29, 10 | 185, 16, 0 |
| Plus the rest of files that are half listed | 180, 5, 20 | 500, 24, 16 | 274, 37, 0 | 176, 9, 1 |
| Plus files under 1 MiB in traced directories | 182, 4, 13 | 499, 27, 38 | 239, 4, 10 | 172, 3, 0 |
| The last two, up to a fifth more | 190, 10, 11 | 527, 49, 5 | 276, 40, 0 | 179, 11, 0 |
| The whole release | 261, 70, 0 | 859, 381, 0 | 492, 256, 0 | 340, 171, 0 |

Start packs broke the rule of a fifth more. They hold exactly the mapped pages, so the surroundings that ordinary packs had brought along
for free were no longer pushed. With start packs, and eight of the twelve programs traced on the predecessor:

| Packs | scipy | ROOT | torch | gcc |
|---|---|---|---|---|
| Those of the mapped ranges | 45, 0, 239 | 234, 0, 622 | 61, 0, 522 | 48, 0, 117 |
| Up to a fifth more, as above | 53, 0, 216 | 280, 6, 401 | 73, 6, 491 | 56, 0, 91 |
| Instead, those with the bytes next to each range | 127, 16, 96 | 432, 62, 86 | 185, 25, 136 | 122, 32, 53 |
| Plus those of which one untraced file is expected to be read | 174, 28, 16 | 458, 76, 56 | 242, 55, 10 | 158, 44, 4 |
| **Plus a tenth: the rest of half-listed files, then the next likeliest** | 191, 42, 13 | 506, 113, 0 | 266, 77, 0 | 174, 59, 3 |
| The same rule without start packs | 191, 11, 9 | 523, 43, 0 | 266, 29, 0 | 176, 15, 4 |

A file's probability is the traced fraction of the files with its extension, in the nearest directory that has any. With start packs, 22 to 34%
of the push is read by none of the programs, against a target of 25%; a miss costs a job more than that costs an idle link. A margin of 1 MiB
instead of one byte gained almost nothing. Neither did the `DT_NEEDED` closure of the traced libraries once the probabilities were there, so
the origin parses no ELF files.

A wrong guess was that better name matching would gain much. Masking digits alone loses about 2% of the traced bytes or less, nearly all in files
that are really gone. Hashes are masked too because Spack's directories and the libraries in Python wheels need it.

Pushing at the first request for a bundle did not help that first job: three scipy programs took 13.1 s with it and 13.0 s without (medians of
two runs). The worker's own hints already fetched about as much, 653 MB against 685. It stays for the jobs that follow with other programs.

## Cost

| | |
|---|---|
| From a commit to the new index, with eight traces | gcc 0.11 s, scipy 0.14 s, torch 0.20 s, ROOT 0.39 s |
| The same among 5,000 traced Spack packages: 1 new package, 200 | 0.07 s, 0.36 s |
| Learning those 5,000 from ten reports at once | 11 s; the index then has 318 KB |
| 5,000 scipy reports in 60 s through one proxy | 5.8 CPU s at the proxy, which decoded 1,001 and forwarded 48, four of each program; 1.1 CPU s at the origin |

Decoding a report takes milliseconds, so a proxy must drop most of them unread. A random sample would lose rare programs. The size of the
compressed report is a free fingerprint, so each size class has its own rate limit.

With 300 proxies, each change of that index would move 95 MB, so followers get only the changed entries. For the same reason, a vote rewrites a
bundle only when its count doubles or a day has passed.

Proxies do not know their site's other proxies, and must not contact URLs that a worker names. So workers send the rendezvous seeds, which are
only numbers, and a copy of each report to every proxy.
