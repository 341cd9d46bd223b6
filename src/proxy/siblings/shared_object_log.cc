#include "proxy/siblings/shared_object_log.h"

#include "proxy/tuning.h"

namespace zenith {

void SharedObjectLog::RecordUse(const ObjectRef& object, uint64_t worker_id) {
  if (max_bytes_ == 0) return;
  const MutexLock lock(mutex_);
  Usage& usage = GetUsage(object.hash, worker_id);
  if (usage.entry_number > 0 &&
      GetMonotonicTime() - usage.entry_time > proxy_tuning::kRelistingInterval) {
    usage = {.first_worker_id = worker_id};
  }
  usage.is_shared |= worker_id != usage.first_worker_id;
  if (usage.is_shared && usage.entry_number == 0) AppendIfCached({object}, usage);
}

void SharedObjectLog::RecordSharing(const ObjectRef& object) {
  if (max_bytes_ == 0) return;
  const MutexLock lock(mutex_);
  Usage& usage = GetUsage(object.hash, /*worker_id=*/0);
  usage.is_shared = true;
  if (usage.entry_number <= dropped_entry_count_) AppendIfCached({object}, usage);
}

void SharedObjectLog::RecordStore(const ObjectPart& part) {
  const MutexLock lock(mutex_);
  Usage* usage = usages_.Find(part.object.hash);
  if (usage != nullptr && usage->is_shared) AppendIfCached(part, *usage);
}

SharedObjectPage SharedObjectLog::ReadPage(LogCursor cursor) const {
  const MutexLock lock(mutex_);
  const uint64_t end_number = dropped_entry_count_ + entries_.size();
  uint64_t number =
      std::clamp<uint64_t>(cursor.instance_id == instance_id_ ? cursor.entry_number : 0,
                           dropped_entry_count_, end_number);
  std::vector<ObjectPart> objects;
  for (; number < end_number && objects.size() < kMaxObjectsPerPage; ++number) {
    objects.push_back(entries_[number - dropped_entry_count_]);
  }
  return {{instance_id_, number}, std::move(objects)};
}

SharedObjectLog::Usage& SharedObjectLog::GetUsage(const Hash& hash, uint64_t worker_id) {
  if (Usage* usage = usages_.Find(hash)) return *usage;
  usages_.InsertOrAssign(hash, {.first_worker_id = worker_id});
  return *usages_.Find(hash);
}

void SharedObjectLog::AppendIfCached(ObjectPart part, Usage& usage) {
  // The size may come from a worker, and a sibling rejects a page with an impossible one.
  part.object.size = std::clamp<uint64_t>(part.object.size, 1, kMaxObjectBytes);
  const std::vector<ObjectPart> cached_parts =
      cache_.ContainsObject(part.object.hash)
          ? std::vector<ObjectPart>{{part.object}}
          : SplitIntoParts(part.object, cache_.ListCachedRanges(part));
  if (cached_parts.empty()) return;
  for (const ObjectPart& cached_part : cached_parts) {
    entry_bytes_ += entries_.emplace_back(cached_part).CountBytes();
  }
  usage.entry_number = dropped_entry_count_ + entries_.size();
  usage.entry_time = GetMonotonicTime();
  while (entry_bytes_ > max_bytes_ || entries_.size() > kMaxEntryCount) {
    entry_bytes_ -= entries_.front().CountBytes();
    entries_.pop_front();
    ++dropped_entry_count_;
  }
}

}  // namespace zenith
