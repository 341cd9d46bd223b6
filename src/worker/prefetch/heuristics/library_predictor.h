// Follows the dependencies of programs and shared libraries ahead of the dynamic linker.
#pragma once

#include <atomic>

#include "worker/prefetch/heuristics/elf_dependencies.h"
#include "worker/prefetch/heuristics/heuristic_context.h"
#include "worker/prefetch/heuristics/tree_walk.h"
#include "worker/prefetch/heuristics/tuning.h"

namespace zenith {

bool IsSharedLibraryName(std::string_view name);
// Judges by name, mode and size alone.
bool MayBeElfFile(const Entry& file);

// The dynamic linker opens libraries one at a time, and then faults their pages in one at a time,
// and a library's neighbours in its directory say nothing about the next one. This reads the
// headers of all needed libraries at once, which the linker would read anyway, and moves their
// packs to the site.
//
// An interpreter reads a package's scripts, then loads its native modules, and then their
// libraries: three or more WAN round trips in a row. So those start when the job enters the
// package, which is any directory that it enters through a subdirectory. No public method blocks.
class LibraryPredictor {
 public:
  struct Library {
    ObjectRef root;
    ResolvedEntry file;
    // Where the libraries that led to this one search, as paths from the root.
    std::vector<TreePath> search_directories;
    bool should_follow_dependencies = true;
  };

  explicit LibraryPredictor(const HeuristicContext& context) : context_(context) {}

  // Not thread-safe, unlike the other methods.
  void ObserveFirstRead(const ReadEvent& event);
  void PredictLibrary(const Library& library);
  WasteBudget& budget() const { return *stream_->budget; }

 private:
  // These block.
  void VisitLibrary(const Library& library);
  void PredictSegments(const Entry& file, std::span<const ElfSegment> segments);
  void PredictDependencies(const Library& library, const ElfDependencies& dependencies);
  void PredictModules(const ObjectRef& root, const TreePath& package_path);

  const HeuristicContext& context_;
  const PrefetchStreamPtr stream_ =
      MakeStream({.target = PrefetchTarget::kSite, .limits = kLibraryLimits});
  RecentSet<size_t> entered_directories_{8192};
  // How many packages may be predicted. It grows only when the job runs a program or loads a
  // module.
  std::atomic<int> allowed_package_count_ = 0;
  Mutex mutex_;
  RecentSet<Hash> visited_contents_ ABSL_GUARDED_BY(mutex_){4096};
};

}  // namespace zenith
