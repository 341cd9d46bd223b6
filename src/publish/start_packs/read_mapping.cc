#include "publish/start_packs/read_mapping.h"

#include <absl/container/node_hash_map.h>

#include <algorithm>

#include "base/thread_pool.h"
#include "trace/step_resolver.h"

namespace zenith {
namespace {

// Each thread waits for the predecessor's catalogs, one round trip at a time.
constexpr int kResolverThreadCount = 16;
// At the cost of a second copy, start packs could save a trace that reads more than this fraction
// of the release at most a third of its bytes.
constexpr double kMaxReadFraction = 2.0 / 3;

struct MappedFile {
  const TraceSet::Path* traced = nullptr;
  TraceSet::Path mapped;  // Its size is 0 if the release has no such file.
  EntryPtr predecessor;
  uint32_t path_index = 0;  // In the result.
};

// By the path that traces use.
using MappedFiles = absl::node_hash_map<std::string_view, MappedFile>;

// Adds each path that `set` reads to `files`, and appends the new elements to `added_files`.
void AddReadPaths(const TraceSet& set, MappedFiles& files, std::vector<MappedFile*>& added_files) {
  std::vector<bool> is_read(set.paths.size());
  for (const TraceSet::Member& trace : set.traces) {
    for (const TraceSet::Step& step : trace.steps) {
      if (step.kind == StepKind::kRead) is_read[step.path_index] = true;
    }
  }
  for (size_t index = 0; index < set.paths.size(); ++index) {
    if (!is_read[index]) continue;
    const TraceSet::Path& path = set.paths[index];
    const auto [found, is_new] = files.try_emplace(path.path, MappedFile{&path});
    if (is_new) added_files.push_back(&found->second);
  }
}

Status ResolveFiles(const TreeReader& reader, const std::optional<ReleaseLocation>& predecessor,
                    const ReleaseLocation& release, std::span<MappedFile* const> files) {
  StepResolver resolver(release.root, release.path);
  std::optional<StepResolver> predecessor_resolver;
  if (predecessor) predecessor_resolver.emplace(predecessor->root, predecessor->path);
  for (MappedFile* file : files) {
    const ProfileStep step{file->traced->path, file->traced->file_size, 0, 1};
    ZENITH_ASSIGN_OR_RETURN(auto resolved, resolver.Resolve(reader, step));
    if (!resolved) continue;
    file->mapped = {std::move(resolved->step.path), resolved->entry->size};
    if (!predecessor_resolver) continue;
    resolved = predecessor_resolver->Resolve(reader, step).value_or(std::nullopt);
    if (resolved) file->predecessor = std::make_shared<Entry>(*resolved->entry);
  }
  return OkStatus();
}

// Returns the size of the smallest directory that holds `release` and the sorted `paths`.
StatusOr<uint64_t> GetReleaseBytes(const TreeReader& reader, const ReleaseLocation& release,
                                   std::span<const TraceSet::Path> paths) {
  if (paths.empty()) return 0;
  ZENITH_ASSIGN_OR_RETURN(TreePath directory, ParseTreePath(release.path));
  for (const std::string& text : {paths.front().path, paths.back().path}) {
    ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseTreePath(text));
    while (!HasPathPrefix(path, directory)) directory.pop_back();
  }
  ZENITH_ASSIGN_OR_RETURN(EntryPtr root, reader.LoadRoot(release.root));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, reader.LookUpPath(std::move(root), directory));
  return GetSubtreeCounts(*entry).byte_count;
}

// Appends the traces of `set` to `result`, and marks the `histories` of the files that they scale.
void MapTraceReads(const TraceSet& set, const MappedFiles& files, uint64_t release_bytes,
                   TraceSet& result, std::span<FileHistory> histories) {
  size_t step_count = 0;
  for (const TraceSet::Member& trace : result.traces) step_count += trace.steps.size();
  for (const TraceSet::Member& trace : set.traces) {
    std::vector<TraceSet::Step> steps;
    std::vector<uint32_t> scaled_path_indexes;
    double read_bytes = 0;
    for (const auto& [path_index, kind, offset, length] : trace.steps) {
      if (kind != StepKind::kRead) continue;
      const auto& [path, old_size] = set.paths[path_index];
      const MappedFile& file = files.at(path);
      const uint64_t size = file.mapped.file_size;
      if (size == 0) continue;
      const uint64_t begin = ScaleOffset(offset, old_size, size);
      const uint64_t end = std::max(ScaleOffset(offset + length, old_size, size), begin + 1);
      steps.push_back({file.path_index, kind, begin, end - begin});
      read_bytes += static_cast<double>(end - begin);
      if (size != old_size) scaled_path_indexes.push_back(file.path_index);
    }
    if (read_bytes > kMaxReadFraction * release_bytes || result.traces.size() == kMaxTracesPerSet ||
        step_count + steps.size() > kMaxTraceSetSteps) {
      continue;
    }
    for (const uint32_t index : scaled_path_indexes) {
      histories[index].scaled_traces |= TraceMask{1} << result.traces.size();
    }
    step_count += steps.size();
    result.traces.push_back({std::move(steps)});
  }
}

}  // namespace

StatusOr<MappedTraces> MapReads(const TreeReader& reader, std::span<const TraceSet> sets,
                                const std::optional<ReleaseLocation>& predecessor,
                                const ReleaseLocation& release) {
  MappedFiles files_by_path;
  std::vector<MappedFile*> files;
  for (const TraceSet& set : sets) AddReadPaths(set, files_by_path, files);
  ZENITH_RETURN_IF_ERROR(
      RunInParallel(kResolverThreadCount, kResolverThreadCount, [&](size_t task) {
        return ResolveFiles(reader, predecessor, release,
                            {files.data() + files.size() * task / kResolverThreadCount,
                             files.data() + files.size() * (task + 1) / kResolverThreadCount});
      }));
  std::erase_if(files, [](const MappedFile* file) { return file->mapped.file_size == 0; });
  std::ranges::stable_sort(
      files, {}, [](const MappedFile* file) -> std::string_view { return file->mapped.path; });

  TraceSet result;
  std::vector<FileHistory> histories;
  for (MappedFile* file : files) {
    if (result.paths.empty() || result.paths.back().path != file->mapped.path) {
      result.paths.push_back(file->mapped);
      histories.push_back({std::move(file->predecessor)});
    }
    file->path_index = result.paths.size() - 1;
  }
  ZENITH_ASSIGN_OR_RETURN(const uint64_t release_bytes,
                          GetReleaseBytes(reader, release, result.paths));
  for (const TraceSet& set : sets)
    MapTraceReads(set, files_by_path, release_bytes, result, histories);
  return MappedTraces{TraceModel(std::move(result)), std::move(histories), release_bytes};
}

}  // namespace zenith
