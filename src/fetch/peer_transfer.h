// The blocks of one fetch, which may arrive in parts from several sources.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "fetch/fetcher.h"

namespace zenith {

// Fetches a whole object if its only block is the object itself, and otherwise the blocks.
std::shared_ptr<FetchCall> FetchObjectOrBlocks(Fetcher& fetcher, const ObjectRef& object,
                                               std::vector<BlockRange> blocks, FetchPolicy policy,
                                               Fetcher::BytesCallback callback);

HttpClientRequest MakeBlocksRequest(const std::string& address, std::span<const BlockRange> blocks,
                                    bool is_required);

// Returns those of `requested_blocks` that the headers of a peer's response claim to include.
StatusOr<std::vector<BlockRange>> ListIncludedBlocks(std::span<const BlockRange> requested_blocks,
                                                     const HttpHeaders& headers);

// Not thread-safe.
class BlockAssembly {
 public:
  // `blocks` are adjacent in `object` and in ascending order.
  BlockAssembly(const ObjectRef& object, std::vector<BlockRange> blocks)
      : object_(object), blocks_(std::move(blocks)), missing_blocks_(blocks_) {}

  // `bytes` is the verified concatenation of `blocks`, which may have been added before.
  void AddBlocks(std::span<const BlockRange> blocks, SharedBytes bytes);

  // Requires that no block is missing.
  FetchedBytes GetResult() const;

  const ObjectRef& object() const { return object_; }
  const std::vector<BlockRange>& missing_blocks() const { return missing_blocks_; }

 private:
  ObjectRef object_;
  std::vector<BlockRange> blocks_;
  std::vector<BlockRange> missing_blocks_;
  std::string partial_bytes_;
  SharedBytes complete_bytes_;
};

}  // namespace zenith
