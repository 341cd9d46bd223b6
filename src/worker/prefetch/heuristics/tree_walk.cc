#include "worker/prefetch/heuristics/tree_walk.h"

#include <algorithm>
#include <deque>

#include "worker/content/file_reader.h"

namespace zenith {
namespace {

constexpr int kMaxSymlinkCount = 16;

// A position among the entries or the shards of a listing.
struct Frame {
  ListingPtr listing;
  ptrdiff_t index = 0;
};

ptrdiff_t CountItems(const Listing& listing) {
  return std::ssize(listing.entries()) + std::ssize(listing.shards());
}

// Returns the frames that lead from `directory` to `path`; none if that fails.
std::vector<Frame> Descend(const TreeReader& reader, const Entry& directory,
                           std::span<const std::string> path) {
  std::vector<Frame> frames;
  ListingPtr listing = directory.listing;
  while (!path.empty()) {
    if (listing == nullptr) return {};
    const std::vector<Shard>& shards = listing->shards();
    const std::vector<Entry>& entries = listing->entries();
    if (!shards.empty()) {
      const auto shard = std::ranges::lower_bound(shards, path.front(), {}, &Shard::last_name);
      if (shard == shards.end()) return {};
      frames.push_back({listing, shard - shards.begin()});
      listing = reader.LoadShard(*shard).value_or(nullptr);
    } else {
      const auto entry = std::ranges::lower_bound(entries, path.front(), {}, &Entry::name);
      if (entry == entries.end() || entry->name != path.front()) return {};
      frames.push_back({listing, entry - entries.begin()});
      listing = entry->listing;
      path = path.subspan(1);
    }
  }
  return frames;
}

}  // namespace

void VisitNeighbours(const TreeReader& reader, const ObjectRef& root, const TreePath& path,
                     size_t boundary_depth, WalkDirection direction, size_t max_entry_count,
                     absl::FunctionRef<bool(const Entry& file)> visit) {
  const EntryPtr boundary = FindEntry(reader, root, std::span(path).first(boundary_depth));
  if (boundary == nullptr) return;
  const bool is_forward = direction == WalkDirection::kForward;
  std::vector<Frame> frames = Descend(reader, *boundary, std::span(path).subspan(boundary_depth));
  for (size_t step = 0; step < max_entry_count && !frames.empty(); ++step) {
    auto& [listing, index] = frames.back();
    index += is_forward ? 1 : -1;
    if (index < 0 || index >= CountItems(*listing)) {
      frames.pop_back();
      continue;
    }
    ListingPtr child;
    if (listing->shards().empty()) {
      const Entry& entry = listing->entries()[index];
      if (entry.is_file() && !visit(entry)) return;
      child = entry.listing;
    } else {
      child = reader.LoadShard(listing->shards()[index]).value_or(nullptr);
      if (child == nullptr) return;
    }
    if (child != nullptr) frames.push_back({child, is_forward ? -1 : CountItems(*child)});
  }
}

std::optional<ResolvedEntry> ResolvePath(const TreeReader& reader, const ObjectRef& root,
                                         TreePath directory, std::string_view path) {
  ResolvedEntry result{std::move(directory), nullptr};
  std::deque<std::string> names;
  bool is_in_mount_point = false;
  const auto prepend = [&](std::string_view text) {
    if (text.starts_with('/')) {
      result.path.clear();
      is_in_mount_point = true;
    }
    const std::vector<std::string_view> parts = SplitText(text, '/');
    for (auto part = parts.rbegin(); part != parts.rend(); ++part) names.emplace_front(*part);
  };
  prepend(path);
  for (int symlink_count = 0; !names.empty();) {
    std::string name = std::move(names.front());
    names.pop_front();
    if (name.empty() || name == ".") continue;
    if (name == "..") {
      if (result.path.empty()) return std::nullopt;
      result.path.pop_back();
      continue;
    }
    result.path.push_back(std::move(name));
    const EntryPtr entry = FindEntry(reader, root, result.path);
    if (entry == nullptr && !is_in_mount_point) return std::nullopt;
    is_in_mount_point = entry == nullptr;
    if (entry != nullptr && !entry->is_symlink()) continue;
    result.path.pop_back();
    if (entry == nullptr) continue;
    if (++symlink_count > kMaxSymlinkCount) return std::nullopt;
    prepend(entry->symlink_target);
  }
  result.entry = FindEntry(reader, root, result.path);
  if (result.entry == nullptr || is_in_mount_point) return std::nullopt;
  return result;
}

std::vector<BlockRef> ListRangeBlocks(const TreeReader& reader, const Entry& file, uint64_t offset,
                                      uint64_t length) {
  return ListBlocks(reader.GetExtents(file, offset, length).value_or(std::vector<FileExtent>()));
}

size_t GetCommonDepth(const TreePath& left, const TreePath& right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

EntryPtr FindEntry(const TreeReader& reader, const ObjectRef& root,
                   std::span<const std::string> path) {
  return reader.LookUpPath(reader.LoadRoot(root).value_or(nullptr), path).value_or(nullptr);
}

}  // namespace zenith
