#include "worker/prefetch/heuristics/package_prefetch.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace zenith {
namespace {

// The most names between a package and the file by which a job enters it, the file's included.
constexpr size_t kMaxEntryDepth = 3;
// A directory that exceeds one of these limits is a collection of packages.
constexpr uint64_t kMaxEntryCount = 100'000;
constexpr uint64_t kMaxNamesPerDirectory = 512;
constexpr uint64_t kMaxModuleBytes = 64 * kMiB;
constexpr uint64_t kMaxFollowedPackageBytes = 256 * kMiB;
// Following dependencies costs LAN bytes, and the modules of one package share most of them.
constexpr size_t kFollowedModuleCount = 2;
constexpr int kMaxBudget = 4;

// Appends the modules of `directory` and of `level_count` levels of subdirectories. A directory
// with versioned libraries serves the linker, so it has none.
void ListModules(const TreeReader& reader, const ResolvedEntry& directory, int level_count,
                 std::vector<ResolvedEntry>& modules) {
  if (directory.entry->listing->name_count() > kMaxNamesPerDirectory) return;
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

void PackagePrefetch::HandleRead(const ReadEvent& event) {
  if (!event.is_first_read) return;
  if (event.is_executed) budget_ = kMaxBudget;
  if (event.file->name.ends_with(".so") && budget_ < kMaxBudget) ++budget_;
  size_t key = event.root.hash.GetPrefix();
  for (size_t depth = 1; depth < event.path.size(); ++depth) {
    key = absl::HashOf(key, event.path[depth - 1]);
    const size_t entry_depth = event.path.size() - depth;
    if (!entered_directories_.Insert(key) || !event.is_in_job || budget_ <= 0 ||
        depth <= event.job_depth || entry_depth == 1 || entry_depth > kMaxEntryDepth ||
        !context_.prefetcher.IsSiteCold()) {
      continue;
    }
    const TreePath path(event.path.begin(), event.path.begin() + static_cast<ptrdiff_t>(depth));
    context_.Submit([this, root = event.root, path] { PrefetchModules(root, path); });
  }
}

void PackagePrefetch::PrefetchModules(const ObjectRef& root, const TreePath& path) {
  const EntryPtr package = FindEntry(context_.blocking_reader, root, path);
  if (package == nullptr || package->listing->counts().entry_count > kMaxEntryCount) return;
  std::vector<ResolvedEntry> modules;
  ListModules(context_.blocking_reader, {path, package}, 1, modules);
  uint64_t module_bytes = 0;
  for (const ResolvedEntry& module : modules) module_bytes += module.entry->size;
  if (modules.empty() || module_bytes > kMaxModuleBytes) return;
  --budget_;
  // The main module is usually the shallowest, or else the largest.
  std::ranges::stable_sort(modules, std::greater(), [](const ResolvedEntry& module) {
    return std::pair(-std::ssize(module.path), module.entry->size);
  });
  const bool should_follow = package->listing->counts().byte_count <= kMaxFollowedPackageBytes;
  for (size_t index = 0; index < modules.size(); ++index) {
    const Entry& file = *modules[index].entry;
    if (should_follow && index < kFollowedModuleCount) libraries_.Submit({root, modules[index]});
    libraries_.PrefetchSegments(file, {{{.offset = 0, .size = file.size}}});
  }
}

}  // namespace zenith
