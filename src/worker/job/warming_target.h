// Enumerates the file ranges with which `zenith prefetch` fills a cache.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <string>

#include "catalog/tree_reader.h"
#include "fetch/fetcher.h"

namespace zenith {

struct WarmingTarget {
  ObjectRef root;
  TreePath path;  // A file or a directory.
  // Only the ranges that the access profiles of the release at `path` list.
  bool only_profiles = false;
};

// Called on several threads at once.
using RangeVisitor = std::function<Status(const std::string& path, const Entry& file,
                                          uint64_t offset, uint64_t size)>;

// Passes every range of `target` to `visit`, and stops at the first error.
Status VisitTarget(Fetcher& fetcher, const TreeReader& reader, const WarmingTarget& target,
                   const RangeVisitor& visit);

// Calls `visit` for each block of a range of `file`, up to the first error.
Status VisitBlocks(const TreeReader& reader, const Entry& file, uint64_t offset, uint64_t size,
                   absl::FunctionRef<Status(const BlockRef&)> visit);

}  // namespace zenith
