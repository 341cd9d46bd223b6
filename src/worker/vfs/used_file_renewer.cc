#include "worker/vfs/used_file_renewer.h"

#include "base/metrics.h"
#include "worker/vfs/file_reader.h"

namespace zenith {
namespace {

// A block is renewed after half of its lifetime, so a file that is used in every round has slack.
constexpr uint64_t kRoundsPerTurnover = 8;
// Bounds the writes for a set of used files that nearly fills the cache.
constexpr uint64_t kMaxRenewedBytesPerNewByte = 2;

}  // namespace

bool UsedFileRenewer::IsRoundDue() const {
  const DiskCacheUsage usage = context_.client().GetDiskCacheUsage();
  return (usage.used_bytes > usage.capacity_bytes / 4 &&
          usage.written_bytes - round_start_bytes_ > usage.capacity_bytes / kRoundsPerTurnover) ||
         (usage.entry_count > usage.max_entry_count / 4 &&
          usage.added_entry_count - round_start_entry_count_ >
              usage.max_entry_count / kRoundsPerTurnover);
}

bool UsedFileRenewer::EndRound() {
  if (!watches_.is_active()) return false;
  static Counter& renewed_bytes =
      GetCounter("zenith_mount_renewed_bytes_total",
                 "Blocks of used files that were copied to the newest part of the disk cache.");
  const uint64_t written_bytes = context_.client().GetDiskCacheUsage().written_bytes;
  const uint64_t max_bytes = kMaxRenewedBytesPerNewByte * (written_bytes - round_start_bytes_);
  uint64_t byte_count = 0;
  const std::vector<Revision> kept_revisions = context_.client().ListKeptRevisions();
  for (const HeldFile& file : watches_.RemoveWatches()) {
    if (byte_count < max_bytes)
      byte_count += RenewFile(file.key, kept_revisions, max_bytes - byte_count);
  }
  renewed_bytes.Increment(static_cast<double>(byte_count));
  return true;
}

Status UsedFileRenewer::BeginRound(const StatusOr<FileDescriptor>& mount_root,
                                   std::vector<HeldFile> files, FileHolder& holder) {
  static Counter& watch_count =
      GetCounter("zenith_mount_renewal_watches_total",
                 "Watches whose file's next use renews its cached blocks.");
  const DiskCacheUsage usage = context_.client().GetDiskCacheUsage();
  round_start_bytes_ = usage.written_bytes;
  round_start_entry_count_ = usage.added_entry_count;
  round_start_warming_count_ = context_.warming_read_count();
  ZENITH_ASSIGN_OR_RETURN(const size_t count,
                          watches_.AddWatches(mount_root, std::move(files), holder));
  watch_count.Increment(static_cast<double>(count));
  return OkStatus();
}

bool UsedFileRenewer::IsCacheBeingWarmed() const {
  return context_.warming_read_count() != round_start_warming_count_;
}

uint64_t UsedFileRenewer::RenewFile(const NodeKey& key, const std::vector<Revision>& kept_revisions,
                                    uint64_t max_bytes) const {
  const std::optional<Node> node = context_.table().GetNodeByKey(key);
  if (!node) return 0;
  Client& client = context_.client();
  uint64_t byte_count = 0;
  // Returns true if `revision` has the whole file in cached blocks.
  const auto renew_blocks = [&](const Revision& revision) {
    const StatusOr<EntryPtr> file =
        FindFileEntry(context_, *node, revision, client.GetLocalReader());
    if (!file.ok()) return false;
    bool is_complete = true;
    const auto renew_extents = [&](const std::vector<Extent>& extents) {
      for (const Extent& extent : extents) {
        if (!extent.block || byte_count >= max_bytes || IsCacheBeingWarmed()) continue;
        byte_count += client.RenewBlock(*extent.block);
        is_complete &= client.IsCached(*extent.block);
      }
    };
    renew_extents((*file)->extents);
    // A partly read file has only some of its extent pages cached.
    for (const ExtentPageRef& page : (*file)->extent_pages) {
      const StatusOr<ExtentPagePtr> extents = client.GetLocalReader().LoadExtentPage(page);
      is_complete &= extents.ok();
      if (extents.ok()) renew_extents(**extents);
    }
    return is_complete;
  };
  if (renew_blocks(node->revision)) return byte_count;
  // The kernel may have the pages from other blocks, out of which a publish has moved the file.
  for (const Revision& revision : kept_revisions) {
    if (revision != node->revision && renew_blocks(revision)) break;
  }
  return byte_count;
}

}  // namespace zenith
