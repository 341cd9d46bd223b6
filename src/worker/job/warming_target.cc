#include "worker/job/warming_target.h"

#include "base/first_error.h"
#include "base/thread_pool.h"
#include "trace/step_resolver.h"

namespace zenith {
namespace {

constexpr int kThreadCount = 32;
constexpr size_t kMaxQueuedCatalogs = 4096;
constexpr size_t kRangesPerTask = 32;
constexpr uint64_t kExtentWindowBytes = 256 * kMiB;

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
    StepResolver resolver(target.root, FormatTreePath(target.path).substr(1));
    const auto rest = std::span(profile).subspan(task * kRangesPerTask);
    for (const ProfileStep& step : rest.first(std::min(rest.size(), kRangesPerTask))) {
      ZENITH_ASSIGN_OR_RETURN(const auto found, resolver.Resolve(reader, step));
      if (!found || step.kind != StepKind::kRead) continue;
      ZENITH_RETURN_IF_ERROR(
          visit(found->step.path, *found->entry, found->step.offset, found->step.length));
    }
    return OkStatus();
  });
}

}  // namespace

Status VisitBlocks(const TreeReader& reader, const Entry& file, uint64_t offset, uint64_t size,
                   absl::FunctionRef<Status(const BlockRef&)> visit) {
  for (uint64_t done = 0; done < size; done += kExtentWindowBytes) {
    ZENITH_ASSIGN_OR_RETURN(
        const auto extents,
        reader.GetExtents(file, offset + done, std::min(size - done, kExtentWindowBytes)));
    for (const auto& [file_offset, extent] : extents) {
      if (extent.block) ZENITH_RETURN_IF_ERROR(visit(*extent.block));
    }
  }
  return OkStatus();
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

}  // namespace zenith
