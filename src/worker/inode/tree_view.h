// A revision as a mount shows it: the published tree plus the reserved directory `.zenith`.
#pragma once

#include <string>
#include <string_view>

#include "catalog/tree_reader.h"
#include "format/path.h"
#include "worker/inode/node_storage.h"
#include "worker/inode/variant_links.h"

namespace zenith {

inline constexpr std::string_view kReservedDirectoryPath = kReservedRootName;
inline constexpr std::string_view kRevisionFilePath = ".zenith/revision";
inline constexpr std::string_view kRevisionsDirectoryPath = ".zenith/revisions";
// A file of zeros that is in no listing. See ReadAheadFilter.
inline constexpr std::string_view kReadAheadTestPath = ".zenith/read-ahead-test";
inline constexpr std::string_view kReadAheadTestName =
    kReadAheadTestPath.substr(kReservedDirectoryPath.size() + 1);
inline constexpr uint64_t kReadAheadTestBytes = 512 * kKiB;

inline bool IsReservedPath(std::string_view path) {
  return path.substr(0, path.find('/')) == kReservedDirectoryPath;
}

// Paths are relative to the root, which is "". An absent entry is null. Cheap to construct.
class TreeView {
 public:
  // In a pinned tree, `.zenith/revisions` is empty and unlisted. A job mounts the live one there.
  // Without `variants`, symlinks are as published.
  TreeView(const TreeReader& reader, const Revision& revision, bool is_live,
           const VariantLinks* variants = nullptr)
      : reader_(reader), revision_(revision), is_live_(is_live), variants_(variants) {}

  StatusOr<EntryPtr> FindEntry(std::string_view path) const;
  // Like FindEntry, but stops at the first entry on `path` that is no directory, and returns that.
  StatusOr<EntryPtr> FindDirectoryOrObstacle(std::string_view path) const;
  // `directory` is the entry at `directory_path`, and may be null or no directory.
  StatusOr<EntryPtr> FindChild(std::string_view directory_path, const EntryPtr& directory,
                               std::string_view name) const;

 private:
  // Consumes the names of `path` up to and including the first that is no directory.
  StatusOr<EntryPtr> WalkPath(std::string_view& path) const;
  EntryPtr MakeReservedDirectory() const;

  const TreeReader& reader_;
  Revision revision_;
  bool is_live_;
  const VariantLinks* variants_;
};

std::string JoinPath(std::string_view directory_path, std::string_view name);

// Returns the content of `.zenith/revision`.
std::string FormatRevisionFile(const Revision& revision);

// A file or symbolic link is one inode per path, content and metadata, in all revisions. A
// directory is one inode per path in the live tree, and one per path in each pinned revision.
// The names of a hard-linked file are separate inodes too, but share the second word of the key.
NodeKey ComputeFileKey(std::string_view path, const Entry& entry);
NodeKey ComputeDirectoryKey(std::string_view path, const Revision& revision, bool is_live);
NodeKey ComputeNegativeKey(std::string_view path);

// Returns a digest, never 0, of where the content of `entry` is stored. The revisions that share an
// inode can differ in that, for example after a repack.
uint32_t ComputeLayoutDigest(const Entry& entry);

}  // namespace zenith
