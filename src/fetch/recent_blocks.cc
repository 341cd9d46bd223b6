#include "fetch/recent_blocks.h"

namespace zenith {

void RecentBlocks::AddBlocks(std::span<const BlockRange> blocks, const SharedBytes& bytes) {
  uint64_t offset = 0;
  for (const BlockRange& block : blocks) {
    if (blocks_.try_emplace(block.hash, bytes.GetSlice(offset, block.size)).second) {
      hashes_.push_back(block.hash);
      used_bytes_ += block.size + kBlockOverheadBytes;
    }
    offset += block.size;
  }
  for (; used_bytes_ > max_bytes_; hashes_.pop_front())
    used_bytes_ -= blocks_.extract(hashes_.front()).mapped().view.size() + kBlockOverheadBytes;
}

std::optional<SharedBytes> RecentBlocks::FindAdjacentBlocks(
    std::span<const ObjectRef> blocks) const {
  SharedBytes run = {nullptr, ""};
  for (const ObjectRef& block : blocks) {
    const auto found = blocks_.find(block.hash);
    if (found == blocks_.end() || found->second.view.size() != block.size) return std::nullopt;
    const SharedBytes& bytes = found->second;
    if (run.buffer == nullptr) {
      run = bytes;
    } else if (bytes.buffer == run.buffer &&
               bytes.view.data() == run.view.data() + run.view.size()) {
      run.view = {run.view.data(), run.view.size() + block.size};
    } else {
      return std::nullopt;
    }
  }
  return run;
}

}  // namespace zenith
