#include "client/cache_warmer.h"

#include <atomic>
#include <mutex>
#include <semaphore>

#include "base/file_system.h"
#include "base/thread_pool.h"
#include "client/file_reader.h"
#include "client/profile_resolver.h"

namespace zenith {
namespace {

constexpr int kThreadCount = 32;
constexpr size_t kMaxQueuedCatalogs = 4096;
constexpr size_t kRangesPerTask = 32;
constexpr ptrdiff_t kMaxPacksInFlight = 64;
constexpr uint64_t kExtentWindowBytes = 256 * kMiB;

// Called on several threads at once.
using RangeVisitor = std::function<Status(const std::string& path, const Entry& file,
                                          uint64_t offset, uint64_t size)>;

// Keeps the first error of several threads.
class FirstError {
 public:
  void Update(const Status& status) {
    const std::lock_guard lock(mutex_);
    status_.Update(status);
  }
  Status GetStatus() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  mutable std::mutex mutex_;
  Status status_;  // Guarded by mutex_.
};

// Visits every file of a subtree, with one task per catalog.
class ParallelWalk {
 public:
  ParallelWalk(const TreeReader& reader, const RangeVisitor& visit)
      : reader_(reader), visit_(visit) {}

  Status Run(const std::string& path, const Entry& entry) {
    error_.Update(VisitEntry(path, entry));
    pool_.WaitUntilIdle();
    return error_.GetStatus();
  }

 private:
  Status VisitEntry(const std::string& path, const Entry& entry) {
    if (entry.is_directory()) return VisitListing(path, *entry.listing);
    return entry.is_file() && entry.size > 0 ? visit_(path, entry, 0, entry.size) : OkStatus();
  }

  Status VisitListing(const std::string& path, const Listing& listing) {
    for (const Shard& shard : listing.shards()) {
      ZENITH_RETURN_IF_ERROR(error_.GetStatus());
      const auto task = [this, path, shard] {
        if (!error_.GetStatus().ok()) return;
        const StatusOr<ListingPtr> child = reader_.LoadShard(shard);
        error_.Update(child.ok() ? VisitListing(path, **child) : child.status());
      };
      if (!pool_.TrySubmit(task)) task();
    }
    for (const Entry& entry : listing.entries()) {
      ZENITH_RETURN_IF_ERROR(
          VisitEntry(path.empty() ? entry.name : path + "/" + entry.name, entry));
    }
    return OkStatus();
  }

  const TreeReader& reader_;
  const RangeVisitor& visit_;
  FirstError error_;
  ThreadPool pool_{"walk", kThreadCount, kMaxQueuedCatalogs};
};

StatusOr<Profile> FetchProfile(Fetcher& fetcher, const TreeReader& reader, const Entry& file) {
  ZENITH_ASSIGN_OR_RETURN(const auto extents, reader.GetExtents(file, 0, file.size));
  std::string text;
  std::string pack;
  Hash pack_hash;
  for (const auto& [file_offset, extent] : extents) {
    if (!extent.block) return DataLossError("not a profile");
    const BlockRef& block = *extent.block;
    if (pack.size() != block.pack.size || pack_hash != block.pack.hash) {
      ZENITH_ASSIGN_OR_RETURN(pack, fetcher.GetObject(block.pack));
      pack_hash = block.pack.hash;
    }
    ZENITH_ASSIGN_OR_RETURN(
        const std::string content,
        DecodeBlock(block, std::string_view(pack).substr(block.pack_offset, block.stored_size)));
    text.append(content, extent.block_offset, extent.length);
  }
  return DecodeProfile(text);
}

Status VisitProfile(const TreeReader& reader, const WarmingTarget& target, const Profile& profile,
                    const RangeVisitor& visit) {
  const size_t task_count = (profile.size() + kRangesPerTask - 1) / kRangesPerTask;
  return RunInParallel(task_count, kThreadCount, [&](size_t task) -> Status {
    ProfileResolver resolver(target.root, target.path);
    const auto rest = std::span(profile).subspan(task * kRangesPerTask);
    for (const ProfileRange& range : rest.first(std::min(rest.size(), kRangesPerTask))) {
      ZENITH_ASSIGN_OR_RETURN(const auto found, resolver.Resolve(reader, range));
      if (!found) continue;
      ZENITH_RETURN_IF_ERROR(visit(found->path, *found->file, found->offset, found->length));
    }
    return OkStatus();
  });
}

Status VisitTarget(Fetcher& fetcher, const TreeReader& reader, const WarmingTarget& target,
                   const RangeVisitor& visit) {
  const std::string path = FormatTreePath(target.path);
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, reader.LoadRoot(target.root));
  ZENITH_ASSIGN_OR_RETURN(entry, reader.LookUpPath(entry, target.path));
  if (entry == nullptr) return NotFoundError("the repository has no path {}", Quote(path));
  if (entry->is_symlink()) {
    return InvalidArgumentError("{} is a symlink to {}; name its target instead", Quote(path),
                                Quote(entry->symlink_target));
  }
  if (!target.only_profiles) return ParallelWalk(reader, visit).Run(path.substr(1), *entry);
  ZENITH_ASSIGN_OR_RETURN(const std::vector<Entry> files, ListProfiles(reader, *entry));
  if (files.empty()) {
    return NotFoundError("{} has no profile in {}", Quote(path), kProfileDirectoryName);
  }
  for (const Entry& file : files) {
    const StatusOr<Profile> profile = FetchProfile(fetcher, reader, file);
    if (!profile.ok()) return AddContext(profile.status(), "profile " + Quote(file.name));
    ZENITH_RETURN_IF_ERROR(VisitProfile(reader, target, *profile, visit));
  }
  return OkStatus();
}

// Returns the number of bytes read. A file that the caller may not read counts as empty.
StatusOr<uint64_t> ReadAndDiscard(const std::string& path, uint64_t offset, uint64_t size) {
  const auto file = GetRealFileSystem().OpenFile(path, OpenMode::kRead);
  if (absl::IsPermissionDenied(file.status())) return 0;
  ZENITH_RETURN_IF_ERROR(file.status());
  std::string buffer(std::min(size, kMiB), '\0');
  uint64_t total_count = 0;
  while (total_count < size) {
    const std::span part(buffer.data(), std::min<uint64_t>(buffer.size(), size - total_count));
    ZENITH_ASSIGN_OR_RETURN(const size_t count, (*file)->ReadAt(offset + total_count, part));
    if (count == 0) break;
    total_count += count;
  }
  return total_count;
}

}  // namespace

CacheWarmer::CacheWarmer(Fetcher& fetcher)
    : fetcher_(fetcher),
      reader_([&fetcher](const ObjectRef& object) { return fetcher.GetObject(object); }) {}

Status CacheWarmer::WarmProxies(const WarmingTarget& target) {
  std::mutex mutex;  // Guards `requested_packs` and `result_`.
  RecentSet<Hash> requested_packs(1 << 20);
  FirstError error;
  // Shared, because a callback may still be inside release() when the last acquire() returns.
  const auto free_slots = std::make_shared<std::counting_semaphore<>>(kMaxPacksInFlight);
  const auto request_pack = [&](const BlockRef& block) {
    {
      const std::lock_guard lock(mutex);
      if (!requested_packs.Insert(block.pack.hash)) return;
      ++result_.pack_count;
      result_.pack_bytes += block.pack.size;
    }
    free_slots->acquire();
    fetcher_.FetchBlocks(block.pack, {{block.pack_offset, block.stored_size, block.hash}},
                         FetchPriority::kDemand,
                         [&error, free_slots](const StatusOr<FetchedBytes>& fetched) {
                           error.Update(fetched.status());
                           free_slots->release();
                         });
  };
  error.Update(VisitTarget(
      fetcher_, reader_, target,
      [&](const std::string&, const Entry& file, uint64_t offset, uint64_t size) -> Status {
        for (uint64_t done = 0; done < size && error.GetStatus().ok(); done += kExtentWindowBytes) {
          ZENITH_ASSIGN_OR_RETURN(
              const auto extents,
              reader_.GetExtents(file, offset + done, std::min(size - done, kExtentWindowBytes)));
          std::ranges::for_each(ListBlocks(extents), request_pack);
        }
        return error.GetStatus();
      }));
  for (ptrdiff_t slot = 0; slot < kMaxPacksInFlight; ++slot) free_slots->acquire();
  return error.GetStatus();
}

Status CacheWarmer::WarmMount(const WarmingTarget& target, const std::string& mount_point) {
  std::atomic<uint64_t> read_bytes = 0;
  const Status status = VisitTarget(
      fetcher_, reader_, target,
      [&](const std::string& path, const Entry&, uint64_t offset, uint64_t size) -> Status {
        ZENITH_ASSIGN_OR_RETURN(const uint64_t count,
                                ReadAndDiscard(mount_point + "/" + path, offset, size));
        read_bytes += count;
        return OkStatus();
      });
  result_.read_bytes += read_bytes;
  return status;
}

}  // namespace zenith
