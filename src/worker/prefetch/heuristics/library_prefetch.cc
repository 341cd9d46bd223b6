#include "worker/prefetch/heuristics/library_prefetch.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr SpeculationBudget::Limits kBudget{
    .initial_bytes = 192 * kMiB, .waste_ratio = 0.5, .max_bytes = 512 * kMiB};
// This much of the end, and twice as much of the start, is requested a round trip before the header
// shows what matters. The dynamic section is usually near the end.
constexpr uint64_t kEndBytes = 3 * kMiB;
constexpr uint64_t kMaxSegmentBytes = kGiB;
constexpr size_t kMaxSearchDirectories = 16;

}  // namespace

bool IsSharedLibraryName(std::string_view name) {
  return name.ends_with(".so") || name.find(".so.") != std::string_view::npos;
}

bool MayBeElfFile(const Entry& file) {
  return file.size >= 4 * kKiB && ((file.mode & 0111) != 0 || IsSharedLibraryName(file.name));
}

LibraryPrefetch::LibraryPrefetch(const HeuristicContext& context)
    : context_(context), budget_(context, kBudget) {}

void LibraryPrefetch::HandleRead(const ReadEvent& event) {
  budget_.RecordUse(event.new_packs);
  if (!event.is_first_read || !MayBeElfFile(*event.file)) return;
  Submit({event.root, {event.path, event.file}, {}, event.is_in_job});
}

void LibraryPrefetch::Submit(const Library& library) {
  const std::lock_guard lock(mutex_);
  if (library.should_follow_dependencies &&
      !visited_contents_.Insert(library.file.entry->content_hash)) {
    return;
  }
  context_.Submit([this, library] { Visit(library); });
}

void LibraryPrefetch::Visit(const Library& library) {
  const Entry& file = *library.file.entry;
  const auto read = [&](uint64_t offset, uint64_t size) {
    return context_.ReadRange(file, offset, size).value_or("");
  };
  const uint64_t size = std::min(file.size, kEndBytes);
  PrefetchSegments(file, {{{.offset = 0, .size = size},
                           {.offset = file.size - size, .size = size},
                           {.offset = size, .size = size}}});
  const std::optional<ElfLayout> layout = ReadElfLayout(read);
  if (!layout) return;
  PrefetchSegments(file, layout->loaded_segments);
  if (library.should_follow_dependencies) {
    SubmitDependencies(library, ReadElfDependencies(*layout, read));
  }
}

void LibraryPrefetch::PrefetchSegments(const Entry& file, std::span<const ElfSegment> segments) {
  if (!context_.prefetcher.IsSiteCold()) return;
  std::vector<BlockRef> blocks;
  for (const ElfSegment& segment : segments) {
    const auto extents = context_.blocking_reader.GetExtents(
        file, segment.offset, std::min(segment.size, kMaxSegmentBytes));
    if (!extents.ok()) return;
    std::ranges::copy(ListBlocks(*extents), std::back_inserter(blocks));
  }
  budget_.Prefetch(blocks);
}

void LibraryPrefetch::SubmitDependencies(const Library& library,
                                         const ElfDependencies& dependencies) {
  const TreeReader& reader = context_.blocking_reader;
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
      Submit({library.root, *std::move(found), directories});
      break;
    }
  }
}

}  // namespace zenith
