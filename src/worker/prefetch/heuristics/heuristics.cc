#include "worker/prefetch/heuristics/heuristics.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/logging.h"
#include "worker/prefetch/heuristics/file_predictor.h"
#include "worker/prefetch/heuristics/pack_predictor.h"

namespace zenith {
namespace {

constexpr uint64_t kListedEntryCostBytes = 80 * kCostPerFetchedByte;  // A high estimate.

}  // namespace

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

void Heuristics::ObserveAccess(const Access& access, const TraceState& traces) {
  if (access.kind == Access::Kind::kListing && !traces.holds_access) ObserveListing(access);
  if (access.kind != Access::Kind::kRead) return;
  std::optional<ReadEvent> event = MakeEvent(access);
  if (!event) return;
  if (!traces.holds_access) RecordUntracedRead(*event, traces);
  PredictBlocks(*event, traces);
  // PredictPacks spends WAN bytes, so skip it while a trace predicts the packs. The pages that a
  // trace lacks in one of its files may lie in other packs than the traced ones.
  if (!traces.is_followed || (!traces.holds_access && traces.holds_path(access.path)))
    PredictPacks(*event);
}

// A program such as `find` lists several directories of one subtree.
void Heuristics::ObserveListing(const Access& access) {
  if (!context_.site().IsCold()) return;
  const TreePath path = ParseTreePath(access.path).value_or(TreePath());
  recent_directories_.Add(path);
  if (recent_directories_.size() < RecentPaths::kCapacity) return;
  const ObjectRef& root = access.tree.revision.root;
  // The executor confirms only reads, so confirm the listed entries' share of the catalog budget
  // here.
  if (const EntryPtr directory = FindEntry(context_.catalogs().memory_reader(), root, path);
      IsDirectory(directory.get())) {
    const uint64_t name_count = std::min(directory->listing->name_count(), kMaxSubtreeEntries);
    catalogs_.budget().Confirm({name_count * kListedEntryCostBytes}, catalogs_.budget().Spend({}));
  }
  catalogs_.PredictSubtree(root, path, recent_directories_.GetCommonDepth(path));
}

std::optional<ReadEvent> Heuristics::MakeEvent(const Access& access) {
  const auto extents =
      context_.catalogs().memory_reader().GetExtents(*access.entry, access.offset, access.length);
  if (!extents.ok()) return std::nullopt;
  ReadEvent event{.root = access.tree.revision.root,
                  .file = access.entry,
                  .offset = access.offset,
                  .is_executed = access.is_executed};
  uint64_t new_bytes = 0;
  for (const auto& [file_offset, extent] : *extents) {
    event.end_offset = file_offset + extent.length;
    if (!extent.block || !read_blocks_.Insert(extent.block->hash)) continue;
    event.new_blocks.push_back(*extent.block);
    new_bytes += extent.length;
  }
  if (event.new_blocks.empty()) return std::nullopt;
  event.path = ParseTreePath(access.path).value_or(TreePath());
  const size_t file_key = absl::HashOf(event.root, access.path);
  event.is_first_read = files_.Insert(file_key);
  FileState& state = *files_.Find(file_key);
  event.file_read_bytes = state.read_bytes += new_bytes;
  state.max_offset = std::max(state.max_offset, event.offset);
  // The kernel's concurrent requests can arrive out of order, and repeated blocks are not counted.
  event.is_sequential = state.max_offset <= event.end_offset + kMiB &&
                        state.read_bytes >= event.end_offset - event.end_offset / 8;
  if (event.is_first_read) recent_files_.Add(event.path);
  event.is_in_job = recent_files_.size() > 1;
  event.job_depth = std::min(event.path.size() - 1, recent_files_.GetCommonDepth(event.path));
  return event;
}

void Heuristics::RecordUntracedRead(ReadEvent& event, const TraceState& traces) {
  for (const BlockRef& block : event.new_blocks) {
    const uint64_t cost_bytes = GetFetchCostBytes(block);
    file_stream_->budget->RecordMiss({cost_bytes});
    catalogs_.budget().RecordMiss({cost_bytes});
    if (event.offset < kFileStartBytes)
      directory_stream_->budget->RecordMiss(
          {cost_bytes * (traces.is_followed ? kUntracedFileWeight : 1)});
    const SiteModel::PackUse use = context_.site().RecordRead(block.pack.hash);
    if (use == SiteModel::PackUse::kRepeated) continue;
    event.new_packs.push_back(block.pack);
    event.is_unpredicted |= use == SiteModel::PackUse::kFirstUnpredicted;
    for (WasteBudget* budget : {unlikely_pack_stream_->budget.get(), &libraries_.budget()})
      budget->RecordMiss({GetFetchCostBytes(MakeWholeObjectBlock(block.pack))});
  }
  if (event.is_unpredicted && IsLogLevelEnabled(LogLevel::kDebug)) {
    LogDebug("unforeseen read of {} at {}", Quote(FormatTreePath(event.path)), event.offset);
  }
}

void Heuristics::PredictBlocks(const ReadEvent& event, const TraceState& traces) {
  const TreeReader& reader = context_.catalogs().prefetching_reader();
  if (!traces.holds_access) {
    SubmitUnreadBlocks(event.is_sequential ? sequential_stream_ : file_stream_,
                       PredictBlocksInFile(reader, event));
  }
  if (event.is_first_read) {
    const auto was_read = [this](const BlockRef& block) {
      return read_blocks_.Contains(block.hash);
    };
    const DirectoryPredictor::Query query{reader, event, directory_stream_->GetAvailableBytes(),
                                          was_read, traces.holds_path};
    SubmitUnreadBlocks(directory_stream_, directories_.PredictEnteredDirectories(query));
    if (!traces.is_followed)
      SubmitUnreadBlocks(directory_stream_, directories_.PredictFollowingFiles(query));
  }
  directories_.RecordRead(event);
}

void Heuristics::SubmitUnreadBlocks(const PrefetchStreamPtr& stream, std::vector<BlockRef> blocks) {
  std::erase_if(blocks,
                [this](const BlockRef& block) { return read_blocks_.Contains(block.hash); });
  context_.SubmitGuess(stream, blocks);
}

void Heuristics::PredictPacks(const ReadEvent& event) {
  const bool is_site_cold = context_.site().IsCold();
  if (event.is_unpredicted && remaining_startup_misses_ > 0) --remaining_startup_misses_;
  if (event.is_first_read) {
    if (MayBeElfFile(*event.file)) remaining_startup_misses_ = kStartupMissCount;
    if (event.is_in_job && is_site_cold)
      catalogs_.PredictSubtree(event.root, event.path, event.job_depth);
    libraries_.ObserveFirstRead(event);
  }
  if (is_site_cold && (event.is_first_read || !event.new_packs.empty())) {
    const bool is_likely = remaining_startup_misses_ > 0 || directories_.IsSequential();
    context_.RunOnPool([this, event, is_likely] {
      const PrefetchStreamPtr& stream = is_likely ? likely_pack_stream_ : unlikely_pack_stream_;
      const TreeReader& reader = context_.catalogs().blocking_reader();
      context_.SubmitGuess(event.is_sequential ? likely_pack_stream_ : stream,
                           PredictPacksOfFile(reader, event));
      for (const uint64_t reach_bytes : kPackReachBytes) {
        context_.SubmitGuess(stream,
                             PredictNearbyPacks(reader, event, context_.site(), reach_bytes));
      }
    });
  }
  if (!event.is_in_job && event.is_first_read) deferred_first_read_ = event;
  if (!event.is_in_job && !event.is_executed) return;
  // The job's first file is usually its program, in a subdirectory of its release.
  const std::optional<ReadEvent> first = std::exchange(deferred_first_read_, std::nullopt);
  if (!first || !MayBeElfFile(*first->file)) return;
  libraries_.PredictLibrary({first->root, {first->path, first->file}});
  if (is_site_cold)
    catalogs_.PredictSubtree(first->root, first->path, std::max<size_t>(first->path.size(), 2) - 2);
}

}  // namespace zenith
