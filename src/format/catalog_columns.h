// The container that catalogs and extent pages share. Values of one kind are stored together in a
// column, and each column is compressed alone (journal/catalog-format.md).
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/byte_stream.h"
#include "base/status.h"

namespace zenith {

inline constexpr std::string_view kCatalogMagic = "ZCAT";
inline constexpr std::string_view kExtentPageMagic = "ZEXT";

// The stored type of an entry. The first three equal EntryType.
enum StoredEntryKind : uint64_t { kStoredFile, kStoredDirectory, kStoredSymlink, kStoredPagedFile };

// Which parts of an EntryMetadata follow, in a catalog of version 2.
enum MetadataFlag : uint64_t { kHasHardLink = 1, kHasAttributes = 2 };

// What an extent refers to. kFirstEarlierBlock + i is the block that the object defined i-th.
enum BlockSelector : uint64_t { kZeros, kPreviousBlock, kNewBlock, kFirstEarlierBlock };

// `Stream` is ByteWriter or ByteReader.
template <typename Stream>
struct CatalogColumns {
  static constexpr size_t kCount = 7;

  // In stored order.
  std::array<Stream*, kCount> GetAll() {
    return {&structure, &text, &sizes, &times, &extents, &blocks, &hashes};
  }

  uint64_t version = 1;
  Stream structure;
  Stream text;
  Stream sizes;
  Stream times;
  Stream extents;
  Stream blocks;
  Stream hashes;
};

using ColumnWriters = CatalogColumns<ByteWriter>;
using ColumnReaders = CatalogColumns<ByteReader>;
using ColumnBuffers = std::array<std::string, ColumnReaders::kCount>;

std::string EncodeColumns(std::string_view magic, ColumnWriters& columns);

// The readers point into `buffers`.
StatusOr<ColumnReaders> DecodeColumns(std::string_view magic, std::string_view bytes,
                                      ColumnBuffers& buffers);

}  // namespace zenith
