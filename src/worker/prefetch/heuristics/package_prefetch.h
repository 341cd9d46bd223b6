// Moves a package's native modules to the site when a job enters the package.
#pragma once

#include <atomic>

#include "worker/prefetch/heuristics/library_prefetch.h"

namespace zenith {

// An interpreter reads a package's scripts, then loads its native modules, and then their
// libraries: three or more WAN round trips in a row. A package is any directory that the job enters
// through a subdirectory, and its modules are the `.so` files in it and in its children. Never
// blocks. Not thread-safe.
class PackagePrefetch {
 public:
  PackagePrefetch(const HeuristicContext& context, LibraryPrefetch& libraries)
      : context_(context), libraries_(libraries) {}

  void HandleRead(const ReadEvent& event);

 private:
  // Blocks. Thread-safe.
  void PrefetchModules(const ObjectRef& root, const TreePath& path);

  const HeuristicContext& context_;
  LibraryPrefetch& libraries_;
  RecentSet<size_t> entered_directories_{8192};
  // In packages. Only a job that runs programs or loads modules earns it.
  std::atomic<int> budget_ = 0;
};

}  // namespace zenith
