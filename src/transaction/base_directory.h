#pragma once

#include <string>

#include "transaction/published_links.h"
#include "transaction/work_log.h"

namespace zenith {

// Returns an error from which GetErrorNumber recovers `error_number`.
Status MakeFileSystemError(int error_number);
// Returns 0 for an OK status, and ENOSPC or EIO for an error of any other origin.
int GetErrorNumber(const Status& status);

// Creates the nodes of the base revision as they are needed. Not thread-safe.
class BaseDirectory {
 public:
  // `root` is a directory that shows that revision. `log` and `links` must outlive this object.
  BaseDirectory(FileDescriptor root, WorkLog& log, PublishedLinks& links)
      : root_(std::move(root)), log_(log), links_(links) {}

  // Reads again what the nodes of a replayed log take from their base entries. If the base revision
  // has changed and an entry is gone, only what the transaction itself wrote there remains.
  Status RefreshNodes();

  // Returns null if `directory` has no such child.
  StatusOr<WorkNode*> FindChild(WorkNode& directory, const std::string& name);
  // Variant symlinks keep their published targets here, so that a copy of one stays a variant. For
  // the kernel to follow them, this resolves a name such as "$(ARCH)" as a symlink to its
  // expansion, which is in no listing. For other names, it is FindChild.
  StatusOr<WorkNode*> LookUpName(WorkNode& directory, const std::string& name);
  // Completes directory.children.
  Status LoadChildren(WorkNode& directory);
  // Opens the base entry of `node` for reading.
  StatusOr<FileDescriptor> OpenEntry(const WorkNode& node) const;

 private:
  // Fills in `node` from `path`. Returns false if that is absent or has another type than `node`.
  StatusOr<bool> LoadAttributes(const std::string& path, WorkNode& node) const;

  const FileDescriptor root_;
  WorkLog& log_;
  PublishedLinks& links_;
  std::map<std::string, WorkNode*> expansions_;  // By name.
};

}  // namespace zenith
