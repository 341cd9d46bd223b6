#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "catalog/revision_index.h"
#include "catalog/tree_reader.h"
#include "fetch/fetcher.h"
#include "format/manifest.h"

namespace zenith {

// Returns the target to follow in place of a stored one. An absolute result starts at the root
// of the tree, and nullopt leaves the tree.
using SymlinkMapper = std::function<std::optional<std::string>(const std::string& target)>;

// What a tree needs so that a path resolves in it.
struct UsedPaths {
  std::vector<TreePath> entries;             // Each followed symlink, and the result.
  std::vector<TreePath> passed_directories;  // Those that ".." has left.
};

// Looks up `path` as a file system would: it follows symlinks, the last component only if
// `follow_last` is set. A symlink that leaves the tree is an error, and so is an absent path.
// It appends to `used_paths`, unless that is null.
// Without `map_symlink`, every absolute target leaves the tree.
StatusOr<EntryPtr> ResolveTreePath(const TreeReader& reader, const EntryPtr& root,
                                   std::string_view path, bool follow_last,
                                   UsedPaths* used_paths = nullptr,
                                   const SymlinkMapper& map_symlink = nullptr);

// Verified access to the retained revisions of a repository, without a mount or a disk cache. It
// keeps the manifest that was current when it was opened. Thread-safe.
class RepositoryBrowser {
 public:
  static StatusOr<std::unique_ptr<RepositoryBrowser>> Open(FetcherOptions options,
                                                           const PublicKey& trusted_root);

  const Manifest& manifest() const { return manifest_; }
  const TreeReader& reader() const { return reader_; }
  Fetcher& fetcher() const { return *fetcher_; }
  StatusOr<RevisionIndex> OpenRevisionIndex() const;
  // For ResolvePath. Not thread-safe.
  void set_symlink_mapper(SymlinkMapper mapper) { map_symlink_ = std::move(mapper); }

  // `name` is a revision number or a tag. Nullopt is the current revision.
  StatusOr<uint64_t> ResolveRevision(const std::optional<std::string>& name) const;
  // Returns the root directory, or kNotFound if `revision` is not retained.
  StatusOr<EntryPtr> LoadRevisionRoot(uint64_t revision) const;

  StatusOr<EntryPtr> ResolvePath(const EntryPtr& root, std::string_view path,
                                 bool follow_last) const {
    return ResolveTreePath(reader_, root, path, follow_last, nullptr, map_symlink_);
  }

  // Passes the content of the files at `paths` to `write`, in order, up to the first error.
  Status ReadFiles(const EntryPtr& root, std::span<const std::string> paths,
                   absl::FunctionRef<Status(std::string_view)> write) const;

 private:
  RepositoryBrowser(std::unique_ptr<Fetcher> fetcher, Manifest manifest);

  const std::unique_ptr<Fetcher> fetcher_;
  const Manifest manifest_;
  const TreeReader reader_;
  SymlinkMapper map_symlink_;
};

}  // namespace zenith
