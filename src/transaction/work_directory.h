#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "format/path.h"
#include "transaction/work_log.h"

namespace zenith {

// What a transaction changes.
struct TransactionBase {
  TreePath path;
  uint64_t revision = 0;
  std::string root_hash;  // Of that revision's root catalog, in hexadecimal.
  // Disjoint; see SelectWritablePaths.
  std::vector<TreePath> writable_paths;
};

struct WorkState {
  TransactionBase base;
  uint64_t rebase_count = 0;  // Selects the log, so that it changes atomically with `base`.
  // The ids of the commits that the origin has applied or may apply, oldest first.
  std::vector<std::string> publish_ids;
  // The work began in format 1, which recorded no publish ids, incomplete files or displaced nodes.
  bool began_in_format_1 = false;
  std::string
      boot_id;  // Of the kernel that last wrote the log and the content, which are not synced.
};

// Holds the work of one transaction until it is published: its WorkState and its WorkLog. It is
// locked as long as this object, or its copy in a forked process, exists.
class WorkDirectory {
 public:
  // Creates one in $TMPDIR, by default /var/tmp.
  static StatusOr<WorkDirectory> Create(TransactionBase base);
  // Refuses a directory that another user can have changed. Unless `accepts_unverified_work`, also
  // refuses one that may lack writes: one of format 1, or from before a reboot.
  static StatusOr<WorkDirectory> Open(const std::string& path, bool accepts_unverified_work);

  const std::string& path() const { return path_; }  // Absolute.
  const WorkState& state() const { return state_; }
  const TransactionBase& base() const { return state_.base; }

  // The result must not outlive this object.
  StatusOr<std::unique_ptr<WorkLog>> OpenLog() const;
  // Replaces the base and the log, or neither. Unless `is_persistent`, that holds only for this
  // object, which must not be changed afterwards.
  Status SetBase(TransactionBase base, const WorkLog& log, bool is_persistent);
  // Writes the work to its disk. If any write to that file system has failed since this object was
  // created, it marks every written file as incomplete, and fails.
  Status SyncContent() const;
  Status SetPublishIds(std::vector<std::string> publish_ids);
  Status Remove() const;

 private:
  Status OpenDirectory(const std::string& path);
  // Returns a path that names the open directory even if another user renames one of its ancestors.
  std::string GetDescriptorPath() const;
  Status CheckOwnership() const;
  Status SaveState(WorkState state);

  std::string path_;
  FileDescriptor directory_;
  FileDescriptor lock_;
  WorkState state_;
};

}  // namespace zenith
