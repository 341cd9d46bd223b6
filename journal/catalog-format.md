# Catalog format

## Problem

The tree has 900 million entries, and a worker must open one file after at most 1 MB of metadata. A publish of one file
may write at most 256 KiB. Every catalog that a cold site lacks costs a WAN round trip, so catalogs must be few and of
even size. The peer stores 91 bytes per entry, and leaves the cuts to people.

## Encoding

The plan was FlatBuffers, read in place. A count on paper put it near the limit of 70 bytes per entry, so we measured:
the 273 catalogs of the corpus (175,766 entries) were decoded and encoded again in each form, with the same cuts, the same
tables of blocks and packs, and zstd level 6. The extent pages add 8.0 bytes per entry to every row; they were left in the chosen form.

| Encoding | Stored bytes per entry | With extent pages |
|---|---|---|
| FlatBuffers, one table per entry | 61.4 | 69.4 |
| FlatBuffers, one vector per field | 55.6 | 63.6 |
| Varint columns in one zstd frame | 45.7 | 53.7 |
| **Varint columns, one frame each** | **44.2** | **52.2** |

Of the 44.2 bytes, 32.9 are hashes, which nothing can compress. Names take 4.1, times 3.4, sizes 1.8, blocks 1.0, extents 0.7,
and types, modes and owners 0.3. Extents are cheap because the usual one is predicted: the same block as the previous
file, at the offset where that file ended.

We chose varint columns. They are 18% smaller than the best FlatBuffers form. Reading in place would have saved little,
because a catalog must be decompressed and checked for order and bounds anyway: decoding everything into plain structs
takes 250 ns per entry, 0.16 ms for a mean catalog, against 100 ms to fetch it. The price is a parser of our own, which is
fuzzed, and decoded catalogs that are several times their stored size, held in a bounded cache.

Wrong guess: we expected separate frames to matter more, since random hashes spoil the Huffman table of the names. They gain 3%.

## Cutting

Options considered; only the last was built.

1. Move the heaviest subdirectory out until the rest fits. A `site-packages` with 200 packages of 100 files then becomes
   about 200 catalogs of 5 KB, each a round trip. It also needs a second mechanism for a directory of a million files.
2. One prolly tree over full paths. Its nodes are even, but no subtree can be copied or shared by reference.
3. One mechanism for both. A light directory is inlined and counts towards its parent's weight. A heavy one is cut by name
   into shards, and the list of shards stays in the parent, so splitting adds no round trip until there are more than 64.

On the corpus this gives a median catalog of 30 KB, a largest of 87 KB, and at most 7 catalogs from the root to a file.
The cuts depend only on the content: a test applies random edits and requires the same catalogs as a fresh build.

Each shard records its last name as well as its first. That makes its validity a local check against one child, so the origin
validates only new catalogs, and a lookup of a name between two shards loads neither.

The builder decodes every catalog that it encodes and compares the two. This costs the 250 ns per entry again. It closes a
real gap: a publisher's valid catalog at the nesting limit, inlined one level deeper by the origin, would have been committed
and then refused by every reader.

## Revision index

A separate tree format would have needed its own codec, editor, fuzzer and walk. The index is instead an ordinary
catalog tree whose entries refer to each revision's root catalog. Replica sync, garbage collection and `check` need no code for it.

## Also found

fmt 9's debug format (`{:?}`) aborts on some invalid UTF-8. A property test found that before any file name did, and names
in messages are quoted by our own function.
