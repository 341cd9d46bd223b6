#pragma once

#include <string>

#include "transaction/published_entries.h"
#include "transaction/work_log.h"

namespace zenith {

// Returns an error from which GetErrorNumber recovers `error_number`.
Status MakeFileSystemError(int error_number);
// Returns 0 for an OK status, and ENOSPC or EIO for an error of any other origin.
int GetErrorNumber(const Status& status);

// False in a user namespace that maps only the caller's ID, where other owners have no number.
// The result of the first call is cached.
bool ShowsRealOwners();

// Creates the nodes of the base revision as they are needed. Not thread-safe.
class BaseDirectory {
 public:
  // `root` is a directory that shows that revision. `log` and `published` must outlive this object.
  BaseDirectory(FileDescriptor root, WorkLog& log, PublishedEntries& published)
      : root_(std::move(root)), log_(log), published_(published) {}

  // Reads again what the nodes of a replayed log take from their base entries.
  Status RefreshNodes();

  // Returns null if `directory` has no such child.
  StatusOr<WorkNode*> FindChild(WorkNode& directory, const std::string& name);
  // Variant symlinks keep their published targets here, so that a copy of one stays a variant. For
  // realpath to follow them, this resolves a name such as "$(ARCH)" as a symlink to its
  // expansion, which is in no listing. For other names, it is FindChild.
  StatusOr<WorkNode*> LookUpName(WorkNode& directory, const std::string& name);
  // Completes directory.children.
  Status LoadChildren(WorkNode& directory);
  // Returns the target that the thread `thread_id` needs: the published one if it calls readlink,
  // and the expansion if the kernel follows `link` for it.
  std::string GetLinkTarget(const WorkNode& link, pid_t thread_id) const;
  // Returns the group that `node` would be published with, even unless ShowsRealOwners.
  StatusOr<uint32_t> LoadGroup(const WorkNode& node);
  StatusOr<ExtendedAttributes> LoadExtendedAttributes(const WorkNode& node);
  // Opens the base entry of `node` for reading.
  StatusOr<FileDescriptor> OpenEntry(const WorkNode& node) const;

 private:
  // Fills in `node` from `path`. Returns false if that is absent or has another type than `node`.
  StatusOr<bool> LoadAttributes(const std::string& path, WorkNode& node) const;

  const FileDescriptor root_;
  WorkLog& log_;
  PublishedEntries& published_;
  std::map<std::string, WorkNode*> expansions_;  // By name.
};

}  // namespace zenith
