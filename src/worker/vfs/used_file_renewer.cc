#include "worker/vfs/used_file_renewer.h"

#include "base/metrics.h"

namespace zenith {
namespace {

// A block is renewed after half of its lifetime, so a file that is used in every round has slack.
constexpr uint64_t kRoundsPerTurnover = 8;
// Bounds the writes for a set of used files that nearly fills the cache.
constexpr uint64_t kMaxRenewedBytesPerNewByte = 2;

}  // namespace

bool UsedFileRenewer::IsRoundDue() const {
  const DiskCacheUsage usage = context_.client().GetDiskCacheUsage();
  return usage.used_bytes > usage.capacity_bytes / 4 &&
         usage.written_bytes - round_start_bytes_ > usage.capacity_bytes / kRoundsPerTurnover;
}

bool UsedFileRenewer::EndRound() {
  if (!watches_.is_active()) return false;
  static Counter& renewed_bytes =
      GetCounter("zenith_mount_renewed_bytes_total",
                 "Blocks of used files that were copied to the newest part of the disk cache.");
  const uint64_t written_bytes = context_.client().GetDiskCacheUsage().written_bytes;
  const uint64_t max_bytes = kMaxRenewedBytesPerNewByte * (written_bytes - round_start_bytes_);
  uint64_t byte_count = 0;
  for (const HeldFile& file : watches_.RemoveWatches()) {
    if (byte_count < max_bytes) byte_count += RenewFile(file.key, max_bytes - byte_count);
  }
  renewed_bytes.Increment(static_cast<double>(byte_count));
  return true;
}

Status UsedFileRenewer::BeginRound(const StatusOr<FileDescriptor>& mount_root,
                                   std::vector<HeldFile> files, std::atomic<pid_t>& holder_pid) {
  static Counter& watch_count =
      GetCounter("zenith_mount_renewal_watches_total",
                 "Watches whose file's next use renews its cached blocks.");
  round_start_bytes_ = context_.client().GetDiskCacheUsage().written_bytes;
  round_start_warming_count_ = context_.warming_read_count();
  ZENITH_ASSIGN_OR_RETURN(const size_t count,
                          watches_.AddWatches(mount_root, std::move(files), holder_pid));
  watch_count.Increment(static_cast<double>(count));
  return OkStatus();
}

bool UsedFileRenewer::IsCacheBeingWarmed() const {
  return context_.warming_read_count() != round_start_warming_count_;
}

uint64_t UsedFileRenewer::RenewFile(const NodeKey& key, uint64_t max_bytes) const {
  const std::optional<Node> node = context_.table().GetNodeByKey(key);
  if (!node) return 0;
  const TreeReader& reader = context_.client().GetLocalReader();
  const EntryPtr file = context_.GetTreeView(reader, node->revision, node->is_live())
                            .FindEntry(node->path)
                            .value_or(nullptr);
  if (file == nullptr) return 0;
  const auto extents = reader.GetExtents(*file, 0, file->size);
  if (!extents.ok()) return 0;
  uint64_t byte_count = 0;
  for (const auto& [offset, extent] : *extents) {
    if (extent.block && byte_count < max_bytes && !IsCacheBeingWarmed())
      byte_count += context_.client().RenewBlock(*extent.block);
  }
  return byte_count;
}

}  // namespace zenith
