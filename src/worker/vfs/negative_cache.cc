#include "worker/vfs/negative_cache.h"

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

Status NegativeCache::EvictEntries() {
  const std::vector<NodeId> ids = table_.MarkNegatives();
  InvalidationBatch batch;
  for (const NodeId id : ids) {
    const KnownChild child = table_.GetKnownChild(id);
    batch.AddEntry(child.parent_id, child.name);
    ZENITH_RETURN_IF_ERROR(channel_.FlushIfFull(batch));
  }
  ZENITH_RETURN_IF_ERROR(channel_.ApplyInvalidations(batch));
  WaitUntilExpired();
  table_.RemoveMarkedNegatives(ids);
  return OkStatus();
}

}  // namespace zenith
