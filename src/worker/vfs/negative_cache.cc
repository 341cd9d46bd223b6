#include "worker/vfs/negative_cache.h"

#include <algorithm>
#include <thread>

#include "worker/vfs/attributes.h"
#include "worker/vfs/tuning.h"

namespace zenith {
namespace {

// The kernel counts the timeout in ticks of up to 10 ms.
constexpr std::chrono::milliseconds kTimeoutTolerance{50};

}  // namespace

fuse_entry_out NegativeCache::AddLookup(const Node& parent, std::string_view name,
                                        const NodeKey& key) {
  const bool may_cache = table_.AddNegativeLookup(parent, name, key);
  fuse_entry_out reply = AttributeEncoder::EncodeAbsence(may_cache);
  if (may_cache && parent.is_live() && needs_timeout_)
    reply.entry_valid = vfs_tuning::kNegativeTimeout.count();
  return reply;
}

void NegativeCache::WaitUntilExpired() const {
  if (needs_timeout_) std::this_thread::sleep_for(vfs_tuning::kNegativeTimeout + kTimeoutTolerance);
}

bool NegativeCache::HasExcessEntries() const {
  return table_.GetNegativeCount() >= table_.max_negative_count() / 2;
}

Status NegativeCache::EvictEntries(Duration timeout) {
  const MonotonicTime deadline = GetMonotonicTime() + timeout;
  const std::vector<NodeId> ids = table_.MarkNegatives();
  size_t evicted_count = 0;
  do {
    InvalidationBatch batch;
    const size_t end_index = std::min(ids.size(), evicted_count + kEvictionBatchCount);
    for (; evicted_count < end_index; ++evicted_count) {
      const KnownChild child = table_.GetKnownChild(ids[evicted_count]);
      batch.AddEntry(child.parent_id, child.name);
    }
    ZENITH_RETURN_IF_ERROR(channel_.ApplyInvalidations(batch));
  } while (evicted_count < ids.size() && GetMonotonicTime() < deadline);
  WaitUntilExpired();
  table_.RemoveMarkedNegatives(std::span(ids).first(evicted_count));
  return OkStatus();
}

}  // namespace zenith
