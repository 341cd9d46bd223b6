#include "worker/prefetch/subtree/subtree_walk.h"

#include <absl/hash/hash.h>

#include "worker/content/load_context.h"

namespace zenith {
namespace {

// This many catalogs share a round trip.
constexpr size_t kMaxPendingCatalogs = 96;
// Bounds the steps of a call that meets only empty files and directories.
constexpr uint64_t kMinEntryBytes = 2 * kKiB;

}  // namespace

void WalkedDirectories::Insert(std::string_view path, bool has_large_binaries) {
  const MutexLock lock(mutex_);
  directories_.InsertOrAssign(absl::HashOf(path), has_large_binaries);
}

bool WalkedDirectories::Contains(std::string_view path) const {
  const MutexLock lock(mutex_);
  return directories_.Contains(absl::HashOf(path));
}

bool WalkedDirectories::ContainsFile(std::string_view path, const Entry& file) const {
  const MutexLock lock(mutex_);
  const bool* has_large_binaries = directories_.Find(absl::HashOf(path));
  return has_large_binaries != nullptr && ReadPattern::IsReadWhole(file, *has_large_binaries);
}

SubtreeWalk::SubtreeWalk(std::string path, const Entry& directory,
                         std::shared_ptr<const ReadPattern> pattern,
                         std::shared_ptr<WalkedDirectories> walked)
    : pattern_(std::move(pattern)), walked_(std::move(walked)) {
  PushDirectory(std::move(path), directory);
}

void SubtreeWalk::PushDirectory(std::string path, const Entry& directory) {
  stack_.push_back({std::make_shared<const PrefetchDirectory>(
                        PrefetchDirectory{std::move(path), directory.listing->name_count()}),
                    directory.listing});
}

Status SubtreeWalk::TakeSteps(const TreeReader& reader, int64_t& max_bytes,
                              std::vector<PrefetchStep>& steps) {
  std::vector<Item> pending_items;
  while (!stack_.empty() && max_bytes > 0 && pending_items.size() < kMaxPendingCatalogs) {
    Item item = std::move(stack_.back());
    stack_.pop_back();
    const bool is_whole_directory = item.shard != nullptr
                                        ? item.shard->name_count == item.directory->name_count
                                        : item.is_first;
    if (is_whole_directory && walked_->Contains(item.directory->path)) continue;
    if (item.shard != nullptr) {
      StatusOr<ListingPtr> listing = reader.LoadShard(*item.shard);
      if (IsPending(listing.status())) {
        pending_items.push_back(std::move(item));
        continue;
      }
      ZENITH_ASSIGN_OR_RETURN(item.listing, std::move(listing));
    }
    max_bytes -= static_cast<int64_t>(VisitListing(item, steps));
  }
  stack_.insert(stack_.end(), pending_items.rbegin(), pending_items.rend());
  return pending_items.empty() ? OkStatus() : MakePendingError();
}

uint64_t SubtreeWalk::VisitListing(const Item& item, std::vector<PrefetchStep>& steps) {
  const auto& [directory, listing, shard, is_first] = item;
  const size_t first_child_index = stack_.size();
  for (const Shard& child : listing->shards())
    stack_.push_back({directory, listing, &child, is_first && stack_.size() == first_child_index});
  const bool reads_binaries_whole = pattern_->reads_binaries_whole;
  if (is_first && listing->shards().empty()) {
    walked_->Insert(directory->path, reads_binaries_whole);
    steps.push_back({PrefetchStep::Kind::kListing, directory});
  }
  uint64_t byte_count = 0;
  for (const Entry& entry : listing->entries()) {
    if (entry.is_directory())
      PushDirectory(directory->path + (directory->path.empty() ? "" : "/") + entry.name, entry);
    const bool is_taken = ReadPattern::IsReadWhole(entry, reads_binaries_whole);
    if (is_taken) steps.push_back(MakeWholeFileStep(directory, {listing, &entry}));
    byte_count += std::max(is_taken ? entry.size : 0, kMinEntryBytes);
  }
  std::reverse(stack_.begin() + static_cast<ptrdiff_t>(first_child_index), stack_.end());
  return byte_count;
}

}  // namespace zenith
