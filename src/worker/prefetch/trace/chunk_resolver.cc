#include "worker/prefetch/trace/chunk_resolver.h"

#include <absl/container/flat_hash_set.h>

#include "trace/step_resolver.h"
#include "worker/content/load_context.h"
#include "worker/prefetch/heuristics/tree_walk.h"

namespace zenith {
namespace {

using Kind = PrefetchStep::Kind;

// A dense job gets the untraced files of a directory with at most this many names per traced file.
constexpr uint64_t kMaxNamesPerTracedFile = 4;

struct DirectorySteps {
  PrefetchDirectoryPtr directory;
  EntryPtr entry;
  std::vector<PrefetchStep> steps;
};

// True if one trace reads the whole file of `unit`, judging by the file's first units.
bool IsFileReadWhole(const TraceModel& model, uint32_t unit) {
  constexpr uint32_t kMaxComparedUnits = 64;
  const uint32_t path_index = model.units()[unit].path_index;
  const auto [index, end_index] = model.FindPathUnits(path_index);
  if (model.GetCostBytes(index, end_index) < model.paths()[path_index].file_size) return false;
  TraceMask traces = model.GetReaders(path_index);
  for (const TraceUnit& item :
       std::span(model.units()).subspan(index, std::min(end_index - index, kMaxComparedUnits))) {
    if (item.kind == StepKind::kRead) traces &= item.traces;
  }
  return traces != 0;
}

void AddUntracedFiles(const TreeReader& reader, const ReadPattern& pattern, DirectorySteps& group) {
  absl::flat_hash_set<std::string_view> traced_names;
  for (const PrefetchStep& step : group.steps) {
    if (step.kind == Kind::kRange) traced_names.insert(step.entry->name);
  }
  if (group.directory->name_count > kMaxNamesPerTracedFile * traced_names.size()) return;
  const auto add_file = [&](const Entry& entry) {
    if (!pattern.IsReadWhole(entry) || traced_names.contains(entry.name)) return true;
    if (EntryPtr file = reader.LookUp(*group.entry, entry.name).value_or(nullptr))
      group.steps.push_back(MakeWholeFileStep(group.directory, std::move(file)));
    return true;
  };
  reader.ListDirectory(*group.entry, 0, add_file).IgnoreError();
}

}  // namespace

std::vector<PrefetchStep> ResolveChunk(const TreeReader& reader, const ChunkOptions& options,
                                       std::vector<uint32_t>& units) {
  const TraceModel& model = options.traces->model;
  StepResolver resolver(options.root, options.traces->release);
  std::vector<DirectorySteps> groups;
  absl::flat_hash_map<std::string, size_t> indexes_by_path;
  std::erase_if(units, [&](uint32_t unit) {
    auto resolved = resolver.Resolve(reader, model.GetStep(unit));
    if (!resolved.ok()) return !IsPending(resolved.status());
    if (!*resolved) return true;
    auto& [step, entry] = **resolved;
    if (step.kind == StepKind::kListing) step.path.push_back('/');
    const size_t name_index = step.path.rfind('/') + 1;
    const std::string_view path(step.path.data(), std::max<size_t>(name_index, 1) - 1);
    const auto [found, is_new] = indexes_by_path.try_emplace(std::string(path), groups.size());
    if (is_new) {
      EntryPtr directory =
          FindEntry(reader, options.root, ParseTreePath(path).value_or(TreePath()));
      const uint64_t name_count =
          IsDirectory(directory.get()) ? directory->listing->name_count() : 0;
      groups.push_back({std::make_shared<const PrefetchDirectory>(
                            PrefetchDirectory{std::string(path), name_count}),
                        std::move(directory)});
    }
    DirectorySteps& group = groups[found->second];
    if (step.kind == StepKind::kListing) {
      group.steps.push_back({Kind::kListing, group.directory});
    } else if (step.kind == StepKind::kRead && options.has_content) {
      group.steps.push_back({Kind::kRange, group.directory, std::move(entry), step.offset,
                             step.length, IsFileReadWhole(model, unit), unit});
    } else {
      group.steps.push_back({.directory = group.directory,
                             .entry = entry,
                             .absent_name = entry ? "" : step.path.substr(name_index)});
    }
    return true;
  });
  std::vector<PrefetchStep> steps;
  for (DirectorySteps& group : groups) {
    if (options.dense_pattern != nullptr && group.directory->name_count > 0)
      AddUntracedFiles(reader, *options.dense_pattern, group);
    std::ranges::move(group.steps, std::back_inserter(steps));
  }
  return steps;
}

}  // namespace zenith
