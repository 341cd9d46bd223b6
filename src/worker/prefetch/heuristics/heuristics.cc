#include "worker/prefetch/heuristics/heuristics.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/logging.h"
#include "worker/prefetch/heuristics/tree_walk.h"

namespace zenith {

void RecentPaths::Add(const TreePath& path) {
  if (std::ranges::find(paths_, path) != paths_.end()) return;
  if (paths_.size() == kCapacity) paths_.pop_front();
  paths_.push_back(path);
}

size_t RecentPaths::GetCommonDepth(const TreePath& path) const {
  size_t depth = path.size();
  for (const TreePath& other : paths_) depth = std::min(depth, zenith::GetCommonDepth(path, other));
  return depth;
}

void Heuristics::ObserveAccess(const Access& access, bool has_traces) {
  if (access.kind == Access::Kind::kRead) ObserveRead(access, has_traces);
  if (access.kind == Access::Kind::kListing) ObserveListing(access);
}

void Heuristics::ObserveListing(const Access& access) {
  if (!context_.prefetcher.IsSiteCold()) return;
  const TreePath path = ParseTreePath(access.path).value_or(TreePath());
  recent_directories_.Add(path);
  if (recent_directories_.size() < RecentPaths::kCapacity) return;
  catalog_prefetch_.HandleTreeWalk(access.tree.revision.root, path,
                                   recent_directories_.GetCommonDepth(path));
}

void Heuristics::ObserveRead(const Access& access, bool has_traces) {
  const auto extents =
      context_.non_blocking_reader.GetExtents(*access.entry, access.offset, access.length);
  if (!extents.ok()) return;
  ReadEvent event{.root = access.tree.revision.root,
                  .file = access.entry,
                  .offset = access.offset,
                  .is_executed = access.is_executed,
                  .has_traces = has_traces};
  for (const auto& [file_offset, extent] : *extents) {
    event.end_offset = file_offset + extent.length;
    if (extent.block && read_blocks_.Insert(extent.block->hash)) {
      event.new_blocks.push_back(*extent.block);
    }
  }
  if (event.new_blocks.empty()) return;
  event.path = ParseTreePath(access.path).value_or(TreePath());
  event.is_first_read = read_files_.Insert(absl::HashOf(event.root, access.path));
  HandleRead(std::move(event));
}

void Heuristics::HandleRead(ReadEvent event) {
  if (event.is_first_read) recent_files_.Add(event.path);
  event.is_in_job = recent_files_.size() > 1;
  event.job_depth = std::min(event.path.size() - 1, recent_files_.GetCommonDepth(event.path));
  for (const BlockRef& block : event.new_blocks) {
    const Prefetcher::PackUse use = context_.prefetcher.RecordPackUse(block.pack.hash);
    if (use != Prefetcher::PackUse::kRepeated) event.new_packs.push_back(block.pack);
    event.is_unpredicted |= use == Prefetcher::PackUse::kFirstUnpredicted;
  }
  if (event.is_unpredicted && IsLogLevelEnabled(LogLevel::kDebug)) {
    LogDebug("unforeseen read of {} at {}", Quote(FormatTreePath(event.path)), event.offset);
  }
  Dispatch(event);
  if (event.has_traces) return;
  if (!event.is_in_job) {
    if (event.is_first_read) lone_read_ = event;
    if (!event.is_executed) return;
  }
  if (auto first = std::exchange(lone_read_, std::nullopt)) {
    // The job's first file is usually its program, in a subdirectory of its release.
    first->is_in_job = true;
    first->new_blocks.clear();
    first->new_packs.clear();
    first->job_depth = std::max<size_t>(first->path.size(), 2) - 2;
    library_prefetch_.HandleRead(*first);
    if (MayBeElfFile(*first->file)) catalog_prefetch_.HandleRead(*first);
  }
}

void Heuristics::Dispatch(const ReadEvent& event) {
  directory_read_ahead_.HandleRead(event);
  const bool is_sequential = read_ahead_.HandleRead(event);
  read_around_.HandleRead(event, !is_sequential);
  // The others spend WAN bytes, on packs that traces predict far better.
  if (event.has_traces) return;
  catalog_prefetch_.HandleRead(event);
  library_prefetch_.HandleRead(event);
  neighbour_prefetch_.HandleRead(event);
  package_prefetch_.HandleRead(event);
}

}  // namespace zenith
