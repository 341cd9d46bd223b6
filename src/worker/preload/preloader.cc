#include "worker/preload/preloader.h"

#include <fcntl.h>
#include <sys/inotify.h>

#include "base/metrics.h"
#include "worker/inode/tree_view.h"
#include "worker/preload/store_task.h"

namespace zenith {
namespace {

constexpr size_t kMaxQueuedGuesses = 256;
constexpr size_t kLookupsPerTask = 2 * PreloadSlot::kMaxWatchCount;
constexpr size_t kReadsPerTask = 16;
// Listing this many entries with their attributes costs about as much as one lookup.
constexpr uint64_t kEntriesPerLookup = 4;
constexpr uint64_t kMinLookupsForListing = 2;

// Returns the number of entries of the directory of `steps` if it is to be listed, or if that is
// cheaper than their lookups. Otherwise returns 0.
uint64_t ChooseListingSize(std::span<const PrefetchStep> steps) {
  uint64_t present_name_count = 0;
  const Entry* last_entry = nullptr;
  for (const PrefetchStep& step : steps) {
    if (step.kind == PrefetchStep::Kind::kListing) return step.directory->name_count + 1;
    if (step.entry && std::exchange(last_entry, step.entry.get()) != step.entry.get())
      ++present_name_count;
  }
  const uint64_t name_count = steps.front().directory->name_count;
  const bool is_cheaper = present_name_count >= kMinLookupsForListing &&
                          name_count <= present_name_count * kEntriesPerLookup;
  return is_cheaper ? name_count : 0;
}

// `steps` share their directory.
void AddDirectoryLookups(std::span<const PrefetchStep> steps, LookupTaskEncoder& task) {
  task.AddDirectory(steps.front().directory->path, ChooseListingSize(steps));
  std::string_view last_name;
  for (const PrefetchStep& step : steps) {
    const std::string_view name = step.GetName();
    if (name.empty() || std::exchange(last_name, name) == name) continue;
    if (step.entry == nullptr) {
      task.AddLookup(name);
    } else if (step.entry->is_symlink()) {
      task.AddReadLink(name);
    } else {
      task.AddListedLookup(name);
    }
  }
}

// Removes the longest prefix of `items` that satisfies `predicate`, and returns it.
template <typename Item>
std::span<Item> TakePrefix(std::span<Item>& items, const auto& predicate) {
  const size_t count = std::ranges::find_if_not(items, predicate) - items.begin();
  return std::exchange(items, items.subspan(count)).first(count);
}

// The result calls `on_done` when its last copy is destroyed.
std::shared_ptr<void> MakeCompletion(std::function<void()> on_done) {
  return {nullptr, [on_done = std::move(on_done)](void*) { on_done(); }};
}

}  // namespace

void Preloader::Start(PreloadOptions options, InodeTable& table) {
  options_ = std::move(options);
  table_ = &table;
  watcher_.emplace(table);
  scheduler_.emplace(*options_.process, options_.open_mount);
  storer_.emplace(table, *scheduler_);
}

void Preloader::ObserveRead(const Node& file, const fuse_read_in& read) {
  if (!storer_ || (read.flags & O_DIRECT) != 0) return;
  storer_->ObserveRead({file.key[0], read.offset, read.offset + read.size});
}

void Preloader::SubmitGuess(LookupTaskEncoder task) {
  if (scheduler_->GetQueuedTaskCount(PreloadTaskKind::kLookup) >= kMaxQueuedGuesses) return;
  SubmitLookups(std::move(task), std::make_shared<const Lookups>());
}

void Preloader::SubmitLookups(LookupTaskEncoder task, std::shared_ptr<const Lookups> lookups,
                              std::vector<WatchItems> watches) {
  if (task.record_count() == 0) return;
  const auto used_slot = std::make_shared<const PreloadSlot*>();
  auto encode = [bytes = task.TakeBytes(), used_slot](PreloadSlot& slot) {
    slot.watch_ids.fill(-EBADF);
    *used_slot = &slot;
    return slot.AppendBytes(bytes);
  };
  auto add_watches = [this, lookups, used_slot, watches = std::move(watches)] {
    for (size_t index = 0; *used_slot != nullptr && index < watches.size(); ++index) {
      watcher_->AddItems(lookups->inotify, (*used_slot)->watch_ids.at(index),
                         {watches[index].front().step->directory, lookups->request.tree,
                          lookups->on_accesses, lookups->includes_opens},
                         watches[index]);
    }
  };
  scheduler_->Submit(PreloadTaskKind::kLookup, {.encode = std::move(encode),
                                                .on_done = std::move(add_watches),
                                                .is_urgent = lookups->request.is_urgent,
                                                .inotify = lookups->inotify});
}

void Preloader::LookUpSteps(const PreloadRequest& request, std::span<const PrefetchStep> steps,
                            WatchRequest watches, std::function<void()> on_done) {
  const AccessWatcher::Instance inotify = watches.items.empty() ? nullptr : watcher_->GetInstance();
  const auto lookups = std::make_shared<const Lookups>(
      Lookups{request, MakeCompletion(std::move(on_done)), std::move(watches.items),
              std::make_shared<const WatchRequest::Callback>(std::move(watches.on_accesses)),
              inotify, watches.includes_opens});
  // Without `stores_partial_pages`, the preload process itself opens nearly every file.
  const uint32_t event_mask =
      IN_ACCESS | (watches.includes_opens && options_.stores_partial_pages ? IN_OPEN : 0);
  WatchItems remaining_items = inotify != nullptr ? lookups->watch_items : WatchItems();
  LookupTaskEncoder task(request.tree);
  std::vector<WatchItems> task_watches;
  while (!steps.empty()) {
    const PrefetchDirectoryPtr& directory = steps.front().directory;
    AddDirectoryLookups(
        TakePrefix(steps, [&](const PrefetchStep& step) { return step.directory == directory; }),
        task);
    const WatchItems items = TakePrefix(
        remaining_items, [&](const WatchRequest::Item& item) { return item.step < steps.data(); });
    if (!items.empty()) {
      task.AddWatch(event_mask);
      task_watches.push_back(items);
    }
    if (task.record_count() >= kLookupsPerTask / (request.is_urgent ? 3 : 1) || steps.empty()) {
      SubmitLookups(std::exchange(task, LookupTaskEncoder(request.tree)), lookups,
                    std::exchange(task_watches, {}));
    }
  }
}

void Preloader::StorePages(const PreloadRequest& request, std::vector<PageRange> ranges,
                           BlockBytesMap blocks, std::function<void()> on_done) {
  const auto& [tree, is_urgent] = request;
  const auto lookups =
      std::make_shared<const Lookups>(Lookups{request, MakeCompletion(std::move(on_done))});
  const auto is_loaded = [&](const FileExtent& item) {
    return !item.extent.block || blocks.contains(item.extent.block->hash);
  };
  std::vector<PageRange> pieces = CutIntoPieces(ranges);
  std::vector<PageRange> stored_pieces;
  stored_pieces.reserve(pieces.size());
  LookupTaskEncoder reads(tree);
  PrefetchDirectoryPtr directory;
  for (PageRange& piece : pieces) {
    const bool has_blocks = std::ranges::all_of(piece.extents, is_loaded);
    if (has_blocks && (options_.stores_partial_pages || piece.checkpoint_cache != nullptr ||
                       piece.end_offset % getpagesize() == 0)) {
      stored_pieces.push_back(std::move(piece));
      continue;
    }
    storer_->ReleaseClaim(piece);
    if (!has_blocks) continue;
    if (std::exchange(directory, piece.file->directory) != piece.file->directory)
      reads.AddDirectory(directory->path, 0);
    reads.AddReadAhead(piece.file->entry->name, piece.begin_offset,
                       piece.end_offset - piece.begin_offset);
    if (reads.record_count() < kReadsPerTask) continue;
    SubmitLookups(std::exchange(reads, LookupTaskEncoder(tree)), lookups);
    directory = nullptr;
  }
  SubmitLookups(std::move(reads), lookups);
  storer_->StorePieces(std::move(stored_pieces), std::move(blocks), lookups->completion, is_urgent);
}

void Preloader::ProbeMappings(const MappingProbe& probe,
                              std::function<void(std::vector<PageState>)> on_done) {
  static Counter& probed_bytes = GetCounter(
      "zenith_mount_probed_bytes_total", "Preloaded content that was checked for jobs' mappings.");
  LookupTaskEncoder task(probe.tree);
  const MappingProbe::File* last_file = nullptr;
  uint64_t total_page_count = 0;
  for (const auto& [file, first_page_index, page_count] : probe.ranges) {
    if (last_file == nullptr || last_file->directory->path != file->directory->path)
      task.AddDirectory(file->directory->path, 0);
    if (last_file == nullptr || last_file->key != file->key) task.AddProbedFile(file->name);
    last_file = file.get();
    task.AddProbedPages(first_page_index, page_count);
    total_page_count += page_count;
  }
  probed_bytes.Increment(static_cast<double>(total_page_count * getpagesize()));
  const auto result = std::make_shared<std::span<PageState>>();
  auto encode = [bytes = task.TakeBytes(), total_page_count, result](PreloadSlot& slot) {
    if (!slot.AppendBytes(bytes) || total_page_count > GetPageStates(slot).size()) return false;
    *result = GetPageStates(slot).first(total_page_count);
    std::ranges::fill(*result, PageState::kUnknown);
    return true;
  };
  auto pass_result = [this, tree = probe.tree, result, on_done = std::move(on_done)] {
    // After a switch, a name in the live tree may stand for another file.
    if (tree.is_live && tree.revision != table_->GetLiveRevision()) return on_done({});
    on_done({result->begin(), result->end()});
  };
  scheduler_->Submit(
      PreloadTaskKind::kLookup,
      {.encode = std::move(encode), .on_done = std::move(pass_result), .is_urgent = true});
}

}  // namespace zenith
