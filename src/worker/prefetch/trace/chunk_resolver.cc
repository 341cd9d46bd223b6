#include "worker/prefetch/trace/chunk_resolver.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "trace/path_lookup.h"
#include "trace/step_resolver.h"
#include "worker/content/load_context.h"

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
  if (model.GetCostBytes(index, end_index) < model.paths().GetFileSize(path_index)) return false;
  TraceMask traces = model.GetReaders(path_index);
  for (const TraceUnit& item :
       std::span(model.units()).subspan(index, std::min(end_index - index, kMaxComparedUnits))) {
    if (item.kind == StepKind::kRead) traces &= item.traces;
  }
  return traces != 0;
}

void AddUntracedFiles(const TreeReader& reader, const ChunkOptions& options,
                      DirectorySteps& group) {
  if (options.dense_pattern == nullptr && !(options.is_sampled && options.has_content)) return;
  absl::flat_hash_set<std::string_view> traced_names;
  for (const PrefetchStep& step : group.steps) {
    if (step.kind == Kind::kRange) traced_names.insert(step.entry->name);
  }
  const uint64_t file_count = traced_names.size() * (options.is_sampled ? kSmallFilesPerSample : 1);
  if (group.directory->name_count > kMaxNamesPerTracedFile * file_count) return;
  if (options.dense_pattern != nullptr) group.steps.push_back({Kind::kListing, group.directory});
  const auto add_file = [&](const Entry& entry) {
    const bool is_expected =
        options.dense_pattern != nullptr
            ? options.dense_pattern->IsReadWhole(entry)
            : entry.is_file() && entry.size > 0 && entry.size < kMinUnsampledFileBytes;
    if (!is_expected || traced_names.contains(entry.name)) return true;
    if (EntryPtr file = reader.LookUp(*group.entry, entry.name).value_or(nullptr))
      group.steps.push_back(MakeWholeFileStep(group.directory, std::move(file)));
    return true;
  };
  reader.ListDirectory(*group.entry, 0, add_file).IgnoreError();
}

// The groups are in the order of their first units.
std::vector<std::vector<uint32_t>> GroupByDirectory(const TraceModel& model,
                                                    std::span<const uint32_t> units) {
  std::vector<std::vector<uint32_t>> groups;
  absl::flat_hash_map<uint32_t, size_t> indexes;
  for (const uint32_t unit : units) {
    const auto [found, is_new] = indexes.try_emplace(model.GetDirectory(unit), groups.size());
    if (is_new) groups.emplace_back();
    groups[found->second].push_back(unit);
  }
  return groups;
}

DirectorySteps MakeSteps(const ChunkOptions& options, ResolvedDirectory resolved) {
  const TraceModel& model = options.traces->model;
  DirectorySteps group{std::make_shared<const PrefetchDirectory>(
                           PrefetchDirectory{std::string(GetDirectoryPath(resolved.prefix)),
                                             resolved.directory->listing->name_count()}),
                       resolved.directory};
  for (auto& [unit, kind, entry, offset, length] : resolved.units) {
    if (kind == StepKind::kListing) {
      group.steps.push_back({Kind::kListing, group.directory});
    } else if (kind == StepKind::kRead && options.has_content) {
      const uint64_t begin = offset - std::min(offset, options.margin_bytes);
      const uint64_t end =
          std::max(offset + length, std::min(offset + length + options.margin_bytes, entry->size));
      group.steps.push_back({Kind::kRange, group.directory, std::move(entry), begin, end - begin,
                             IsFileReadWhole(model, unit), unit});
    } else {
      const std::string_view name =
          entry ? "" : model.paths().GetName(model.units()[unit].path_index);
      group.steps.push_back({.directory = group.directory,
                             .entry = std::move(entry),
                             .absent_name = std::string(name)});
    }
  }
  return group;
}

}  // namespace

std::vector<PrefetchStep> ResolveChunk(const TreeReader& reader, const ChunkOptions& options,
                                       std::vector<uint32_t>& units) {
  const TraceModel& model = options.traces->model;
  StepResolver resolver(options.root, options.traces->release);
  std::vector<PrefetchStep> steps;
  for (const std::vector<uint32_t>& own_units : GroupByDirectory(model, std::exchange(units, {}))) {
    StatusOr<ResolvedDirectory> resolved = resolver.ResolveUnits(reader, model, own_units);
    if (IsPending(resolved.status())) units.insert(units.end(), own_units.begin(), own_units.end());
    if (!resolved.ok() || resolved->units.empty()) continue;
    DirectorySteps group = MakeSteps(options, *std::move(resolved));
    if (group.directory->name_count > 0) AddUntracedFiles(reader, options, group);
    std::ranges::move(group.steps, std::back_inserter(steps));
  }
  return steps;
}

}  // namespace zenith
