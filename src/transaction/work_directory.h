#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "format/path.h"

namespace zenith {

// What a transaction changes.
struct TransactionBase {
  TreePath path;
  uint64_t revision = 0;
  std::string root_hash;  // Of that revision's root catalog, in hexadecimal.
};

// Holds the work of one transaction until it is published: its TransactionBase and its WorkLog. It
// is locked as long as this object, or its copy in a forked process, exists.
class WorkDirectory {
 public:
  // Creates one in $TMPDIR, by default /var/tmp.
  static StatusOr<WorkDirectory> Create(TransactionBase base);
  static StatusOr<WorkDirectory> Open(const std::string& path);

  const std::string& path() const { return path_; }  // Absolute.
  const TransactionBase& base() const { return base_; }

  Status SetBase(TransactionBase base);
  Status Remove() const;

 private:
  Status Lock(const std::string& path);

  std::string path_;
  FileDescriptor lock_;
  TransactionBase base_;
};

}  // namespace zenith
