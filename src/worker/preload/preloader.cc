#include "worker/preload/preloader.h"

#include <fcntl.h>

#include "worker/inode/tree_view.h"
#include "worker/preload/store_task.h"

namespace zenith {
namespace {

constexpr size_t kMaxQueuedGuesses = 256;
constexpr size_t kLookupsPerTask = 64;
constexpr size_t kReadsPerTask = 16;
// Listing this many entries with their attributes costs about as much as one lookup.
constexpr uint64_t kEntriesPerLookup = 4;
constexpr uint64_t kMinLookupsForListing = 3;
constexpr uint64_t kAllEntries = UINT32_MAX;

struct DirectorySteps {
  std::string_view path;
  bool is_listed = false;
  uint64_t present_name_count = 0;
  std::vector<const PrefetchStep*> lookups;
};

std::string_view GetName(std::string_view path) { return path.substr(path.rfind('/') + 1); }

std::string_view GetDirectoryPath(std::string_view path) {
  const size_t separator = path.rfind('/');
  return separator == std::string_view::npos ? "" : path.substr(0, separator);
}

// Returns the directories of `steps` in order of first use.
std::vector<DirectorySteps> GroupByDirectory(std::span<const PrefetchStep> steps) {
  std::vector<DirectorySteps> directories;
  absl::flat_hash_map<std::string_view, size_t> indexes_by_path;
  for (const PrefetchStep& step : steps) {
    const bool is_listing = step.kind == PrefetchStep::Kind::kListing;
    const std::string_view path =
        is_listing ? std::string_view(step.path) : GetDirectoryPath(step.path);
    const auto [found, is_new] = indexes_by_path.try_emplace(path, directories.size());
    if (is_new) directories.push_back({path});
    DirectorySteps& directory = directories[found->second];
    directory.is_listed |= is_listing;
    if (is_listing || (!directory.lookups.empty() && directory.lookups.back()->path == step.path)) {
      continue;
    }
    directory.lookups.push_back(&step);
    if (step.entry != nullptr) ++directory.present_name_count;
  }
  return directories;
}

// Returns the number of entries of `directory` if listing it is cheaper than its lookups, or 0.
uint64_t ChooseListingSize(const TreeView& tree, const DirectorySteps& directory) {
  if (directory.is_listed) return kAllEntries;
  if (directory.present_name_count < kMinLookupsForListing) return 0;
  const EntryPtr entry = tree.FindEntry(directory.path).value_or(nullptr);
  if (!IsDirectory(entry.get())) return 0;
  const uint64_t name_count = entry->listing->name_count();
  return name_count <= directory.present_name_count * kEntriesPerLookup ? name_count : 0;
}

// The result calls `on_done` when its last copy is destroyed.
std::shared_ptr<void> MakeCompletion(std::function<void()> on_done) {
  return {nullptr, [on_done = std::move(on_done)](void*) { on_done(); }};
}

}  // namespace

void Preloader::Start(PreloadOptions options, InodeTable& table, const TreeReader& reader) {
  options_ = std::move(options);
  reader_ = &reader;
  scheduler_.emplace(*options_.process, options_.open_mount);
  storer_.emplace(table, *scheduler_);
}

void Preloader::ObserveRead(const Node& file, const fuse_read_in& read) {
  if (!storer_ || (read.flags & O_DIRECT) != 0) return;
  storer_->ObserveRead({file.key[0], read.offset, read.offset + read.size});
}

void Preloader::SubmitGuess(LookupTaskEncoder task) {
  if (scheduler_->GetQueuedTaskCount(PreloadTaskKind::kLookup) >= kMaxQueuedGuesses) return;
  SubmitLookups(std::move(task), nullptr, /*is_urgent=*/false);
}

void Preloader::SubmitLookups(LookupTaskEncoder task, std::shared_ptr<void> completion,
                              bool is_urgent) {
  if (task.record_count() == 0) return;
  scheduler_->Submit(
      PreloadTaskKind::kLookup,
      {[bytes = task.TakeBytes()](PreloadSlot& slot) { return slot.AppendBytes(bytes); },
       [completion = std::move(completion)] {}, is_urgent});
}

void Preloader::LookUpSteps(const PreloadRequest& request, std::span<const PrefetchStep> steps,
                            std::function<void()> on_done) {
  const auto& [tree, is_urgent] = request;
  const std::shared_ptr<void> completion = MakeCompletion(std::move(on_done));
  const TreeView view(*reader_, tree.revision, tree.is_live);
  LookupTaskEncoder task(tree);
  for (const DirectorySteps& directory : GroupByDirectory(steps)) {
    const uint64_t listed_entry_count = ChooseListingSize(view, directory);
    task.AddDirectory(directory.path, listed_entry_count);
    for (const PrefetchStep* step : directory.lookups) {
      const bool is_symlink = step->entry != nullptr && step->entry->is_symlink();
      is_symlink ? task.AddReadLink(GetName(step->path)) : task.AddLookup(GetName(step->path));
    }
    if (task.record_count() >= kLookupsPerTask) {
      SubmitLookups(std::exchange(task, LookupTaskEncoder(tree)), completion, is_urgent);
    }
  }
  SubmitLookups(std::move(task), completion, is_urgent);
}

void Preloader::StorePages(const PreloadRequest& request, std::vector<PageRange> ranges,
                           BlockBytesMap blocks, std::function<void()> on_done) {
  const auto& [tree, is_urgent] = request;
  const std::shared_ptr<void> completion = MakeCompletion(std::move(on_done));
  const auto is_loaded = [&](const FileExtent& item) {
    return !item.extent.block || blocks.contains(item.extent.block->hash);
  };
  std::vector<PageRange> stored_pieces;
  LookupTaskEncoder reads(tree);
  std::optional<std::string> directory_path;
  for (PageRange& piece : CutIntoPieces(ranges)) {
    const bool has_blocks = std::ranges::all_of(piece.extents, is_loaded);
    if (has_blocks && (options_.stores_partial_pages || piece.checkpoint_cache != nullptr ||
                       piece.end_offset % getpagesize() == 0)) {
      stored_pieces.push_back(std::move(piece));
      continue;
    }
    storer_->ReleaseClaim(piece);
    if (!has_blocks) continue;
    if (directory_path != GetDirectoryPath(piece.file->path)) {
      reads.AddDirectory(directory_path.emplace(GetDirectoryPath(piece.file->path)), 0);
    }
    reads.AddReadAhead(GetName(piece.file->path), piece.begin_offset,
                       piece.end_offset - piece.begin_offset);
    if (reads.record_count() < kReadsPerTask) continue;
    SubmitLookups(std::exchange(reads, LookupTaskEncoder(tree)), completion, is_urgent);
    directory_path.reset();
  }
  SubmitLookups(std::move(reads), completion, is_urgent);
  storer_->StorePieces(std::move(stored_pieces), std::move(blocks), completion, is_urgent);
}

}  // namespace zenith
