#include "fetch/peer_transfer.h"

#include <algorithm>

#include "base/text.h"
#include "http/peer_protocol.h"

namespace zenith {
namespace {

// Only releases the connection: a hedged request has taken over long before.
constexpr std::chrono::seconds kBlocksTimeout{10};
constexpr uint64_t kMaxErrorResponseBytes = 4 * kKiB;

}  // namespace

std::shared_ptr<FetchCall> FetchObjectOrBlocks(Fetcher& fetcher, const ObjectRef& object,
                                               std::vector<BlockRange> blocks, FetchPolicy policy,
                                               Fetcher::BytesCallback callback) {
  return blocks.front().hash == object.hash
             ? fetcher.FetchObject(object, policy, std::move(callback))
             : fetcher.FetchBlocks(object, std::move(blocks), policy, std::move(callback));
}

HttpClientRequest MakeBlocksRequest(const std::string& address, std::span<const BlockRange> blocks,
                                    bool is_required) {
  HttpClientRequest request{
      .method = "POST",
      .url = fmt::format("http://{}{}", address, kPeerBlocksUrlPath),
      .body = EncodePrefetchHints(ListBlockReferences(blocks)),
      .max_response_bytes = GetCoveredRange(blocks).size + kMaxErrorResponseBytes,
      .allows_pooled_body = true,
      .total_timeout = kBlocksTimeout};
  if (is_required) request.headers.Add(kRequiredHeader, "1");
  return request;
}

StatusOr<std::vector<BlockRange>> ListIncludedBlocks(std::span<const BlockRange> requested_blocks,
                                                     const HttpHeaders& headers) {
  const std::string_view included = headers.Get(kIncludedBlocksHeader).value_or("");
  if (included.size() != requested_blocks.size()) {
    return DataLossError("{} has {} digits, expected {}", kIncludedBlocksHeader, included.size(),
                         requested_blocks.size());
  }
  std::vector<BlockRange> blocks;
  for (size_t index = 0; index < included.size(); ++index) {
    if (included[index] == '1') blocks.push_back(requested_blocks[index]);
  }
  return blocks;
}

void BlockAssembly::AddBlocks(std::span<const BlockRange> blocks, SharedBytes bytes) {
  if (blocks.size() == blocks_.size()) {
    missing_blocks_.clear();
    complete_bytes_ = std::move(bytes);
    return;
  }
  const ByteRange range = GetCoveredRange(blocks_);
  partial_bytes_.resize(range.size);
  size_t source_offset = 0;
  for (const BlockRange& block : blocks) {
    source_offset +=
        bytes.view.copy(&partial_bytes_[block.offset - range.offset], block.size, source_offset);
  }
  std::erase_if(missing_blocks_, [&](const BlockRange& block) {
    return std::ranges::binary_search(blocks, block.offset, {}, &BlockRange::offset);
  });
  if (missing_blocks_.empty()) {
    complete_bytes_ = SharedBytes::FromString(std::move(partial_bytes_));
  }
}

FetchedBytes BlockAssembly::GetResult() const {
  // Blocks that happen to span their pack have not been checked against the pack's hash.
  return {.bytes = complete_bytes_,
          .offset = blocks_.front().offset,
          .is_whole_object = blocks_.size() == 1 && blocks_.front().hash == object_.hash};
}

}  // namespace zenith
