#include "worker/inode/tree_view.h"

#include <absl/hash/hash.h>

#include <array>
#include <cstring>

#include "base/byte_stream.h"

namespace zenith {
namespace {

// Successive requests mostly name the same few directories, which saves the walk from the root.
struct RecentDirectory {
  ObjectRef root;
  std::string path;
  std::weak_ptr<const Entry> entry;  // Expires when the catalog cache evicts it.
};

// Returns this thread's slot for `path`, which may hold another directory.
RecentDirectory& GetRecentDirectory(std::string_view path) {
  thread_local std::array<RecentDirectory, 32> directories;
  return directories[absl::HashOf(path) % directories.size()];
}

ByteWriter StartKey(NodeKind kind, std::string_view path) {
  ByteWriter writer;
  writer.WriteVarint(static_cast<uint64_t>(kind));
  writer.WriteString(path);
  return writer;
}

ByteWriter StartFileKey(std::string_view path, const Entry& entry) {
  ByteWriter writer = StartKey(NodeKind::kFile, path);
  for (const uint64_t field :
       {uint64_t{entry.is_symlink()}, uint64_t{entry.mode}, uint64_t{entry.uid},
        uint64_t{entry.gid}, static_cast<uint64_t>(entry.mtime.seconds),
        uint64_t{entry.mtime.nanoseconds}, entry.size}) {
    writer.WriteVarint(field);
  }
  writer.WriteBytes(entry.is_symlink() ? std::string_view(entry.symlink_target)
                                       : entry.content_hash.AsBytes());
  if (entry.metadata == nullptr) return writer;
  writer.WriteVarint(0);  // No symlink target has this byte.
  writer.WriteVarint(entry.metadata->attributes.size());
  for (const auto& [name, value] : entry.metadata->attributes) {
    writer.WriteString(name);
    writer.WriteString(value);
  }
  return writer;
}

// After a copy to a shorter path, the anchor may be the root.
std::string_view GetAnchorPath(std::string_view path, uint32_t anchor_distance) {
  for (uint32_t distance = 0; distance <= anchor_distance; ++distance) {
    const size_t separator = path.rfind('/');
    if (separator == std::string_view::npos) return "";
    path = path.substr(0, separator);
  }
  return path;
}

NodeKey FinishKey(const ByteWriter& writer) {
  NodeKey key;
  std::memcpy(key.data(), ComputeHash(writer.bytes()).bytes.data(), sizeof(key));
  return key;
}

}  // namespace

StatusOr<EntryPtr> TreeView::FindEntry(std::string_view path) const {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, WalkPath(path));
  return path.empty() ? std::move(entry) : nullptr;
}

StatusOr<EntryPtr> TreeView::FindDirectoryOrObstacle(std::string_view path) const {
  return WalkPath(path);
}

StatusOr<EntryPtr> TreeView::WalkPath(std::string_view& path) const {
  const std::string_view full_path = path;
  RecentDirectory& recent = GetRecentDirectory(path);
  if (EntryPtr entry = recent.entry.lock();
      entry && recent.root == revision_.root && recent.path == path) {
    path = {};
    return entry;
  }
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, reader_.LoadRoot(revision_.root));
  const char* const start = path.data();
  std::string_view directory_path;
  while (!path.empty() && entry != nullptr && entry->is_directory()) {
    const std::string_view name = path.substr(0, path.find('/'));
    ZENITH_ASSIGN_OR_RETURN(entry, FindChild(directory_path, entry, name));
    directory_path = {start, name.data() + name.size()};
    path.remove_prefix(std::min(name.size() + 1, path.size()));
  }
  // The reserved directories depend on more than the root catalog.
  if (IsDirectory(entry.get()) && !IsReservedPath(full_path)) {
    recent.root = revision_.root;
    recent.path = full_path;
    recent.entry = entry;
  }
  return entry;
}

StatusOr<EntryPtr> TreeView::FindChild(std::string_view directory_path, const EntryPtr& directory,
                                       std::string_view name) const {
  if (directory == nullptr) return nullptr;
  if (directory_path.empty() && name == kReservedDirectoryPath) return MakeReservedDirectory();
  if (directory_path == kReservedDirectoryPath && name == "revisions")
    return std::make_shared<const Entry>(MakeDirectoryEntry("revisions"));
  if (directory_path == kReservedDirectoryPath && name == kReadAheadTestName) {
    return std::make_shared<const Entry>(
        Entry{.name = std::string(name), .mode = 0444, .size = kReadAheadTestBytes});
  }
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, reader_.LookUp(*directory, name));
  if (entry == nullptr || variants_ == nullptr) return entry;
  if (EntryPtr expanded = variants_->ExpandEntry(*entry)) return expanded;
  return entry;
}

EntryPtr TreeView::MakeReservedDirectory() const {
  const Timestamp publish_time = {.seconds = revision_.publish_unix_seconds};
  const std::string content = FormatRevisionFile(revision_);
  std::vector<Entry> children(1);
  children[0].name = "revision";
  children[0].mode = 0444;
  children[0].mtime = publish_time;
  children[0].size = content.size();
  children[0].content_hash = ComputeHash(content);
  if (is_live_) children.push_back(MakeDirectoryEntry("revisions"));
  Entry directory = MakeDirectoryEntry(std::string(kReservedDirectoryPath), publish_time);
  directory.listing = Listing::FromEntries(std::move(children));
  return std::make_shared<const Entry>(std::move(directory));
}

std::string JoinPath(std::string_view directory_path, std::string_view name) {
  std::string path;
  path.reserve(directory_path.size() + 1 + name.size());
  if (!directory_path.empty()) path.append(directory_path).push_back('/');
  path.append(name);
  return path;
}

std::string FormatRevisionFile(const Revision& revision) {
  return fmt::format("{}\n", revision.number);
}

NodeKey ComputeFileKey(std::string_view path, const Entry& entry) {
  ByteWriter writer = StartFileKey(path, entry);
  const std::optional<HardLink>& link = entry.GetMetadata().hard_link;
  if (!link) return FinishKey(writer);
  for (const uint64_t field :
       {uint64_t{link->anchor_distance}, uint64_t{link->name_count}, link->id}) {
    writer.WriteVarint(field);
  }
  ByteWriter shared_writer = StartFileKey(GetAnchorPath(path, link->anchor_distance), entry);
  shared_writer.WriteVarint(link->id);
  return {FinishKey(writer)[0], FinishKey(shared_writer)[1]};
}

NodeKey ComputeDirectoryKey(std::string_view path, const Revision& revision, bool is_live) {
  ByteWriter writer = StartKey(NodeKind::kDirectory, path);
  if (!is_live) {
    writer.WriteVarint(revision.number);
    writer.WriteHash(revision.root.hash);
  }
  return FinishKey(writer);
}

NodeKey ComputeNegativeKey(std::string_view path) {
  return FinishKey(StartKey(NodeKind::kNegative, path));
}

uint32_t ComputeLayoutDigest(const Entry& entry) {
  uint64_t digest = 0;
  for (const Extent& extent : entry.extents) {
    if (extent.block)
      digest = MixBits(digest + extent.block->pack.hash.GetPrefix()) + extent.block->pack_offset;
  }
  for (const ExtentPageRef& page : entry.extent_pages)
    digest = MixBits(digest + page.object.hash.GetPrefix());
  return static_cast<uint32_t>(MixBits(digest)) | 1;
}

}  // namespace zenith
