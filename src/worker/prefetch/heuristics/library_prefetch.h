// Follows the dependencies of programs and shared libraries ahead of the dynamic linker.
#pragma once

#include <mutex>

#include "worker/prefetch/heuristics/elf_dependencies.h"
#include "worker/prefetch/heuristics/pack_budget.h"
#include "worker/prefetch/heuristics/tree_walk.h"

namespace zenith {

bool IsSharedLibraryName(std::string_view name);
// Judges by name, mode and size alone.
bool MayBeElfFile(const Entry& file);

// The dynamic linker opens libraries one at a time, and then faults their pages in one at a time,
// and a library's neighbours in its directory say nothing about the next one. This reads the
// headers of all needed libraries at once, which the linker would read anyway, and moves their
// packs to the site. Thread-safe.
class LibraryPrefetch {
 public:
  explicit LibraryPrefetch(const HeuristicContext& context);

  void HandleRead(const ReadEvent& event);

  struct Library {
    ObjectRef root;
    ResolvedEntry file;
    // Where the libraries that led to this one search, as paths from the root.
    std::vector<TreePath> search_directories;
    bool should_follow_dependencies = true;
  };

  void Submit(const Library& library);
  // Blocks.
  void PrefetchSegments(const Entry& file, std::span<const ElfSegment> segments);

 private:
  // These block.
  void Visit(const Library& library);
  void SubmitDependencies(const Library& library, const ElfDependencies& dependencies);

  const HeuristicContext& context_;
  PackBudget budget_;
  std::mutex mutex_;
  RecentSet<Hash> visited_contents_{4096};  // Guarded by mutex_.
};

}  // namespace zenith
