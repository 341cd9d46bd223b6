#pragma once

#include <string>

#include "transaction/work_log.h"

namespace zenith {

// Returns an error from which GetErrorNumber recovers `error_number`.
Status MakeFileSystemError(int error_number);
// Returns 0 for an OK status, and ENOSPC or EIO for an error of any other origin.
int GetErrorNumber(const Status& status);

// Creates the nodes of the base revision as they are needed. Not thread-safe.
class BaseDirectory {
 public:
  // `root` is a directory that shows that revision. `log` must outlive this object.
  BaseDirectory(FileDescriptor root, WorkLog& log) : root_(std::move(root)), log_(log) {}

  // Reads again what the nodes of a replayed log take from their base entries. If the base revision
  // has changed and an entry is gone, only what the transaction itself wrote there remains.
  Status RefreshNodes();

  // Returns null if `directory` has no such child.
  StatusOr<WorkNode*> FindChild(WorkNode& directory, const std::string& name);
  // Completes directory.children.
  Status LoadChildren(WorkNode& directory);
  // Opens the base entry of `node` for reading.
  StatusOr<FileDescriptor> OpenEntry(const WorkNode& node) const;

 private:
  // Fills in `node` from `path`. Returns false if that is absent or has another type than `node`.
  StatusOr<bool> LoadAttributes(const std::string& path, WorkNode& node) const;

  const FileDescriptor root_;
  WorkLog& log_;
};

}  // namespace zenith
