#include "worker/prefetch/heuristics/library_predictor.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace zenith {
namespace {

constexpr uint64_t kMaxSegmentBytes = kGiB;
constexpr size_t kMaxSearchDirectories = 16;

// Appends the modules of `directory` and of `level_count` levels of subdirectories. A directory
// with versioned libraries serves the linker, so it has none.
void ListModules(const TreeReader& reader, const ResolvedEntry& directory, int level_count,
                 std::vector<ResolvedEntry>& modules) {
  if (directory.entry->listing->name_count() > kMaxPackageNames) return;
  std::vector<ResolvedEntry> children;
  bool has_versioned_library = false;
  const Status status = reader.ListDirectory(*directory.entry, 0, [&](const Entry& entry) {
    const bool has_module_name = entry.name.ends_with(".so");
    if (entry.is_directory() ? level_count > 0 : entry.is_file() && has_module_name) {
      children.push_back({directory.path, std::make_shared<Entry>(entry)});
      children.back().path.push_back(entry.name);
    }
    has_versioned_library = !has_module_name && IsSharedLibraryName(entry.name);
    return !has_versioned_library;
  });
  if (!status.ok() || has_versioned_library) return;
  for (ResolvedEntry& child : children) {
    if (child.entry->is_directory()) {
      ListModules(reader, child, level_count - 1, modules);
    } else {
      modules.push_back(std::move(child));
    }
  }
}

}  // namespace

bool IsSharedLibraryName(std::string_view name) {
  return name.ends_with(".so") || name.find(".so.") != std::string_view::npos;
}

bool MayBeElfFile(const Entry& file) {
  return file.size >= 4 * kKiB && ((file.mode & 0111) != 0 || IsSharedLibraryName(file.name));
}

void LibraryPredictor::ObserveFirstRead(const ReadEvent& event) {
  if (MayBeElfFile(*event.file))
    PredictLibrary({event.root, {event.path, event.file}, {}, event.is_in_job});
  if (event.is_executed) allowed_package_count_ = kMaxAllowedPackageCount;
  if (event.file->name.ends_with(".so") && allowed_package_count_ < kMaxAllowedPackageCount)
    ++allowed_package_count_;
  size_t key = event.root.hash.GetPrefix();
  for (size_t depth = 1; depth < event.path.size(); ++depth) {
    key = absl::HashOf(key, event.path[depth - 1]);
    const size_t entry_depth = event.path.size() - depth;
    if (!entered_directories_.Insert(key) || !event.is_in_job || allowed_package_count_ <= 0 ||
        depth <= event.job_depth || entry_depth == 1 || entry_depth > kMaxPackageEntryDepth ||
        !context_.site().IsCold()) {
      continue;
    }
    const TreePath path(event.path.begin(), event.path.begin() + static_cast<ptrdiff_t>(depth));
    context_.RunOnPool([this, root = event.root, path] { PredictModules(root, path); });
  }
}

void LibraryPredictor::PredictLibrary(const Library& library) {
  const MutexLock lock(mutex_);
  if (library.should_follow_dependencies &&
      !visited_contents_.Insert(library.file.entry->content_hash)) {
    return;
  }
  context_.RunOnPool([this, library] { VisitLibrary(library); });
}

void LibraryPredictor::VisitLibrary(const Library& library) {
  const Entry& file = *library.file.entry;
  const auto read = [&](uint64_t offset, uint64_t size) {
    return context_.ReadRange(file, offset, size);
  };
  const uint64_t size = std::min(file.size, kLibraryEndBytes);
  PredictSegments(file, {{{.offset = 0, .size = size},
                          {.offset = file.size - size, .size = size},
                          {.offset = size, .size = size}}});
  const std::optional<ElfLayout> layout = ReadElfLayout(read);
  if (!layout) return;
  PredictSegments(file, layout->loaded_segments);
  if (library.should_follow_dependencies) {
    PredictDependencies(library, ReadElfDependencies(*layout, read));
  }
}

void LibraryPredictor::PredictSegments(const Entry& file, std::span<const ElfSegment> segments) {
  if (!context_.site().IsCold()) return;
  std::vector<BlockRef> blocks;
  for (const auto& [offset, size, address] : segments) {
    std::ranges::copy(ListRangeBlocks(context_.catalogs().blocking_reader(), file, offset,
                                      std::min(size, kMaxSegmentBytes)),
                      std::back_inserter(blocks));
  }
  context_.SubmitGuess(stream_, blocks);
}

void LibraryPredictor::PredictDependencies(const Library& library,
                                           const ElfDependencies& dependencies) {
  const TreeReader& reader = context_.catalogs().blocking_reader();
  const TreePath directory(library.file.path.begin(), library.file.path.end() - 1);
  std::vector<TreePath> directories;
  const auto add_directory = [&](const TreePath& path) {
    if (directories.size() < kMaxSearchDirectories && std::ranges::count(directories, path) == 0) {
      directories.push_back(path);
    }
  };
  for (const std::string& text : dependencies.search_directories) {
    if (directories.size() == kMaxSearchDirectories) break;
    if (const auto found = ResolvePath(reader, library.root, directory, text)) {
      add_directory(found->path);
    }
  }
  std::ranges::for_each(library.search_directories, add_directory);
  // The job's LD_LIBRARY_PATH is unknown. These are its usual members.
  for (const std::string_view text : {".", "../lib", "../lib64"}) {
    if (!dependencies.search_directories.empty()) break;
    if (const auto found = ResolvePath(reader, library.root, directory, text)) {
      add_directory(found->path);
    }
  }
  for (const std::string& name : dependencies.needed_names) {
    for (const TreePath& candidate : directories) {
      std::optional<ResolvedEntry> found = ResolvePath(reader, library.root, candidate, name);
      if (!found || !found->entry->is_file()) continue;
      PredictLibrary({library.root, *std::move(found), directories});
      break;
    }
  }
}

void LibraryPredictor::PredictModules(const ObjectRef& root, const TreePath& package_path) {
  const TreeReader& reader = context_.catalogs().blocking_reader();
  const EntryPtr package = FindEntry(reader, root, package_path);
  if (package == nullptr || package->listing->counts().entry_count > kMaxPackageEntries) return;
  std::vector<ResolvedEntry> modules;
  ListModules(reader, {package_path, package}, 1, modules);
  uint64_t module_bytes = 0;
  for (const ResolvedEntry& module : modules) module_bytes += module.entry->size;
  if (modules.empty() || module_bytes > kMaxModuleBytes) return;
  --allowed_package_count_;
  // The main module is usually the shallowest, or else the largest.
  std::ranges::stable_sort(modules, std::greater(), [](const ResolvedEntry& module) {
    return std::pair(-std::ssize(module.path), module.entry->size);
  });
  const bool should_follow = package->listing->counts().byte_count <= kMaxFollowedPackageBytes;
  for (size_t index = 0; index < modules.size(); ++index) {
    const Entry& file = *modules[index].entry;
    if (should_follow && index < kFollowedModuleCount) PredictLibrary({root, modules[index]});
    PredictSegments(file, {{{.offset = 0, .size = file.size}}});
  }
}

}  // namespace zenith
