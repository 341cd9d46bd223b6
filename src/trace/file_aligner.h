// Compares two published builds of a file.
#pragma once

#include <functional>
#include <memory>

#include "base/lru_cache.h"
#include "catalog/tree_reader.h"
#include "trace/offset_map.h"

namespace zenith {

// Returns the stored bytes of a block, which need not be verified.
using BlockLoader = std::function<StatusOr<std::string>(const BlockRef&)>;

// Returns up to `size` verified bytes of `file` at `offset`.
StatusOr<std::string> ReadFileRange(const TreeReader& reader, const BlockLoader& load_block,
                                    const Entry& file, uint64_t offset, uint64_t size);

// Caches its results. Thread-safe if `load_block` is. `reader` must outlive it.
class FileAligner {
 public:
  FileAligner(const TreeReader& reader, BlockLoader load_block)
      : reader_(reader), load_block_(std::move(load_block)) {}

  // A read error is not reported; that range yields no anchors. `old_file` must not be empty.
  std::shared_ptr<const OffsetMap> AlignFiles(const Entry& old_file, const Entry& new_file);

 private:
  const TreeReader& reader_;
  const BlockLoader load_block_;
  // By the content hashes of both files.
  LruCache<std::pair<Hash, Hash>, std::shared_ptr<const OffsetMap>> maps_{16 * kMiB};
};

}  // namespace zenith
