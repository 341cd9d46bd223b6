# The latency of release managers' commands

## Problem

The start of the process was half of a one-file publish, and the other commands had been timed only on the inputs
that they were written for. All times below are from a shared VM (32 vCPUs of an AMD EPYC, load average 14 to 30), with the
origin on loopback and `/usr` published (190,000 entries, 9.4 GiB). Variants ran alternately; figures are medians.

## The start of the process

An empty program linked against each library gives its cost (100 runs):

| Linked against | ms |
|---|---|
| libc; with libstdc++; with libcrypto too | 1.7; 3.2; 5.2 |
| libstdc++ and libcurl, which loads OpenSSL, GnuTLS, Kerberos and LDAP | 13.3 |
| Those and Abseil (29 libraries); libarchive; SQLite | 18.5; 15.5; 14.2 |
| Those and fmt, spdlog and toml++; libfuse and prometheus-cpp | 14.8; 14.3 |
| `zenith --version` | 26.6 |

| Option | Gain by itself | Outcome |
|---|---|---|
| Static Abseil | 27.8 to 22.1 ms | Chosen. 50 shared objects remain of 79 |
| Header-only spdlog | 22.1 to 21.1 ms, but a higher minimum | Rejected as noise. Debian has no archives of it, fmt or toml++ |
| `OPENSSL_INIT_NO_ATEXIT` | 0.2 ms of `zenith log` | Rejected as noise |
| Also without OpenSSL's legacy algorithm tables | 1.0 ms more | Rejected: too little to risk breaking TLS |
| Static libcurl, OpenSSL or libarchive | Not measured | Rejected: they parse outside input, and must get the distribution's security updates |
| `dlopen` of libarchive and SQLite | At most 3 ms | Not built: 32 function pointers, and package dependencies listed by hand |

The remaining floor is libcurl. Only another HTTP client would remove it.

## The one-file publish

I expected the flushes to dominate. They did not: objects and their directories are already flushed in two parallel rounds,
and the manifest needs two more. Instead, 29% of the origin's CPU time was `madvise`, which each thread calls at its exit. The
commit's object walk started a thread per core, each to `stat` a few packs. Checking packs on the thread that decoded their
catalog changed 69.4 to 62.9 ms in a large directory, and 53.7 to 50.2 ms in a small one (40 runs).

The rest is flat: 20 ms for the commit request, and eight serial requests of 1 to 3 ms each. Merging the last query into the
commit would save one of them, but would upload objects that the origin has; it was not built.

## Other commands

| Command | Cause | Change | Before, s | After, s |
|---|---|---|---|---|
| `cat` of 3,000 headers | Each file fetched its whole pack | Windows of 64 MiB that span files | 10.3 | 0.13 |
| `cat` of 1 GiB | Fetching and decompressing alternated | Two windows, eight decoders. Peak memory rose from 60 to 123 MB | 2.5 | 0.69 |
| `ls -R` with a round trip of 100 ms | One round trip per catalog | The publisher's `ShardPrefetcher`, 16 ahead | 28.9 | 6.1 |
| `diff` of 4,000 scattered removals | The same | One prefetcher per tree; each skips what the other has found | 0.79 | 0.25 |
| `rm` of 4,000 of 300,000 siblings | Each operation rewrote and stored its catalogs, under the commit lock | Disjoint puts and removals in one pass. Stores 11 MB instead of 250 | 14.9 | 0.82 |
| `publish` of 2,000 symlinks | The same | The same | 5.2 | 0.09 |

Left as they are (single runs):

- A tar archive of 1.4 GB takes 3.1 to 3.4 s, against 1.4 s for its directory; 5.2 s with zstd and 8.2 s with gzip. `gzip -d`
  alone takes 8.7 s. Reading a plain archive in place would save the spool file, but needs detection of concurrent writes.
- `check URL` takes 2.6 s over HTTP, against 0.28 s for the directory.
- `gc` took 4.5 s with 3,000 revisions and the garbage of the old `rm`. It marks on eight threads, to leave cores to publishers.
- `log` and `tag` take 0.07 and 0.04 s with 3,000 revisions and tags.
