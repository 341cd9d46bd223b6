#include "trace/new_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>

#include "trace/name_matcher.h"
#include "trace/path_lookup.h"
#include "trace/tuning.h"

namespace zenith {
namespace {

using namespace trace_tuning;

// Counts subdirectories like the files of one more extension.
constexpr std::string_view kDirectoryKind = "/";

using CountsByKind = absl::flat_hash_map<std::string, double>;

double GetCount(const CountsByKind& counts, std::string_view kind) {
  const auto found = counts.find(std::string(kind));
  return found == counts.end() ? 0 : found->second;
}

std::string_view GetKind(const Entry& entry) {
  return entry.is_directory() ? kDirectoryKind : GetExtension(entry.name);
}

// A directory of the release, compared with that of the predecessor.
struct DirectoryChange {
  CountsByKind old_counts;          // Of the children that are not new.
  std::vector<uint32_t> new_files;  // Indexes in MappedTraceSet::paths.
};

// What one trace has read in a directory.
struct DirectoryUse {
  const DirectoryChange* change = nullptr;
  size_t step_index = 0;  // Of the first read in or below it.
  CountsByKind read_counts;
};

struct Candidate {
  uint32_t path_index = 0;
  double probability = 0;
  std::optional<size_t> step_index;  // The step that it follows, unless the trace has it already.
};

class NewFilePredictor {
 public:
  NewFilePredictor(const MappingContext& context, MappedTraceSet& mapped)
      : context_(context),
        mapped_(mapped),
        old_lookup_(context.reader, context.predecessor->root),
        new_lookup_(context.reader, context.release.root) {}

  Status ExtendTrace(TraceSet::Member& trace) {
    std::vector<Candidate> candidates;
    std::map<std::string, DirectoryUse, std::less<>> uses;
    absl::flat_hash_set<uint32_t> read_indexes;
    absl::flat_hash_set<std::string> read_paths;
    uint64_t read_bytes = 0;
    bool has_changed_file = false;
    for (size_t step_index = 0; step_index < trace.steps.size(); ++step_index) {
      const TraceSet::Step& step = trace.steps[step_index];
      if (step.kind != StepKind::kRead) continue;
      const MappedPath& file = mapped_.paths[step.path_index];
      const double probability = GetEarlierProbability(file, trace);
      if (probability == 0) read_bytes += std::max(step.length, kMinFileCostBytes);
      if (!read_indexes.insert(step.path_index).second) continue;
      read_paths.insert(file.path);
      has_changed_file |= file.IsRebuilt();
      if (probability > 0) {
        candidates.push_back({step.path_index, probability});
      } else if (!file.old_path.starts_with("../")) {
        ZENITH_RETURN_IF_ERROR(RecordRead(file.old_path, file.path, step_index, uses));
      }
    }
    // Predict new files only if a traced file has changed, since unchanged code reads the same
    // files.
    if (has_changed_file) AppendCandidates(uses, read_paths, candidates);
    SelectCandidates(std::move(candidates), read_bytes, trace);
    return OkStatus();
  }

 private:
  // Returns 0 unless an earlier mapping has added `file`, and no exact report has confirmed it.
  double GetEarlierProbability(const MappedPath& file, const TraceSet::Member& trace) const {
    if (context_.predicted_files == nullptr || trace.attributes.is_exact) return 0;
    const auto found = context_.predicted_files->find(file.old_path);
    return found == context_.predicted_files->end() ? 0 : found->second;
  }

  Status RecordRead(std::string_view old_path, std::string path, size_t step_index,
                    std::map<std::string, DirectoryUse, std::less<>>& uses) {
    std::string kind(GetExtension(GetLastName(path)));
    for (bool is_new = true; is_new && !old_path.empty(); kind = kDirectoryKind) {
      old_path = GetDirectoryPath(old_path);
      path.resize(GetDirectoryPath(path).size());
      const auto found = uses.try_emplace(path, DirectoryUse{.step_index = step_index});
      DirectoryUse& use = found.first->second;
      is_new = found.second;
      ++use.read_counts[kind];
      if (!is_new) break;
      const auto [change, is_unknown] = changes_.try_emplace(path);
      use.change = &change->second;
      if (is_unknown) ZENITH_RETURN_IF_ERROR(CompareDirectories(old_path, path, change->second));
    }
    return OkStatus();
  }

  StatusOr<std::vector<Entry>> ListChildren(const Entry* directory) {
    std::vector<Entry> children;
    if (!IsDirectory(directory) || directory->listing->name_count() > kMaxDirectoryNames ||
        remaining_entry_count_ <= 0) {
      return children;
    }
    ZENITH_RETURN_IF_ERROR(context_.reader.ListDirectory(*directory, 0, [&](const Entry& child) {
      children.push_back(
          {.name = child.name, .type = child.type, .size = child.size, .listing = child.listing});
      return true;
    }));
    remaining_entry_count_ -= std::ssize(children);
    return children;
  }

  // A child is new unless the old directory has its name, or has a removed child with the same
  // masked name.
  Status CompareDirectories(std::string_view old_path, const std::string& path,
                            DirectoryChange& change) {
    const std::string& old_release = context_.predecessor->path;
    const EntryPtr old_directory =
        old_lookup_.FindEntry(old_path.empty() ? old_release : AppendName(old_release, old_path))
            .value_or(nullptr);
    const auto old_children = ListChildren(old_directory.get()).value_or(std::vector<Entry>());
    if (old_children.empty()) return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, new_lookup_.FindEntry(path));
    ZENITH_ASSIGN_OR_RETURN(const auto children, ListChildren(directory.get()));
    const auto has_name = [](const std::vector<Entry>& entries, const std::string& name) {
      return std::ranges::binary_search(entries, name, {}, &Entry::name);
    };
    absl::flat_hash_map<std::string, int> lost_counts;  // By masked name.
    for (const Entry& child : old_children) {
      if (!has_name(children, child.name)) ++lost_counts[MaskVersions(child.name)];
    }
    for (const Entry& child : children) {
      if (child.is_symlink() || child.name == kProfileDirectoryName) continue;
      if (has_name(old_children, child.name) || lost_counts[MaskVersions(child.name)]-- > 0) {
        ++change.old_counts[std::string(GetKind(child))];
      } else if (GetSubtreeCounts(child).entry_count <= kMaxNewDirectoryEntries) {
        ZENITH_RETURN_IF_ERROR(AddFiles(path, child, change));
      }
    }
    return OkStatus();
  }

  Status AddFiles(std::string_view directory_path, const Entry& entry, DirectoryChange& change) {
    const std::string path = AppendName(directory_path, entry.name);
    if (path.size() > kMaxTracePathBytes) return OkStatus();
    if (entry.is_file() && entry.size > 0 && entry.size <= kMaxNewFileBytes) {
      change.new_files.push_back(mapped_.paths.size());
      mapped_.paths.push_back({.path = path, .old_size = entry.size, .size = entry.size});
    }
    ZENITH_ASSIGN_OR_RETURN(const auto children, ListChildren(&entry));
    for (const Entry& child : children) ZENITH_RETURN_IF_ERROR(AddFiles(path, child, change));
    return OkStatus();
  }

  // The read probability of a new file is the fraction of the old files with its extension in its
  // directory that the trace reads. With few such files, or in a new directory, the fraction over
  // all of the trace's directories dominates.
  void AppendCandidates(const std::map<std::string, DirectoryUse, std::less<>>& uses,
                        const absl::flat_hash_set<std::string>& read_paths,
                        std::vector<Candidate>& candidates) const {
    CountsByKind read_counts;
    CountsByKind old_counts;
    for (const auto& [path, use] : uses) {
      for (const auto& [kind, count] : use.change->old_counts) {
        old_counts[kind] += count;
        read_counts[kind] += GetCount(use.read_counts, kind);
      }
    }
    const auto get_rate = [&](std::string_view kind) {
      return GetCount(read_counts, kind) / std::max(GetCount(old_counts, kind), 1.0);
    };
    for (const auto& [path, use] : uses) {
      const auto get_local_rate = [&, &use = use](std::string_view kind) {
        return (GetCount(use.read_counts, kind) + get_rate(kind)) /
               (GetCount(use.change->old_counts, kind) + 1);
      };
      for (const uint32_t path_index : use.change->new_files) {
        const MappedPath& file = mapped_.paths[path_index];
        const std::string_view kind = GetExtension(GetLastName(file.path));
        double probability = GetDirectoryPath(file.path) == path
                                 ? get_local_rate(kind)
                                 : get_local_rate(kDirectoryKind) * get_rate(kind);
        if (file.size > kMaxWholeFileBytes) probability /= 2;
        if (probability < kMinNewFileProbability || read_paths.contains(file.path)) continue;
        candidates.push_back({path_index, std::min(probability, 1.0), use.step_index});
      }
    }
  }

  void SelectCandidates(std::vector<Candidate> candidates, uint64_t read_bytes,
                        TraceSet::Member& trace) {
    std::ranges::stable_sort(candidates, std::greater(), &Candidate::probability);
    auto budget_bytes =
        std::max<uint64_t>(kNewFileBudgetFraction * read_bytes, kMinNewFileBudgetBytes);
    absl::flat_hash_set<uint32_t> removed_indexes;
    std::multimap<size_t, TraceSet::Step> added_steps;
    for (const auto& [path_index, probability, step_index] : candidates) {
      const MappedPath& file = mapped_.paths[path_index];
      const uint64_t cost_bytes = std::max(file.size, kMinFileCostBytes);
      if (cost_bytes > budget_bytes) {
        removed_indexes.insert(path_index);
        continue;
      }
      budget_bytes -= cost_bytes;
      double& recorded_probability =
          mapped_.predicted_files[std::string(GetRelativePath(file.path, context_.release.path))];
      recorded_probability = std::max(recorded_probability, probability);
      if (step_index)
        added_steps.insert({*step_index, {path_index, StepKind::kRead, 0, file.size}});
    }
    if (candidates.empty()) return;
    const std::vector<TraceSet::Step> steps = std::exchange(trace.steps, {});
    for (size_t index = 0; index < steps.size(); ++index) {
      if (!removed_indexes.contains(steps[index].path_index)) trace.steps.push_back(steps[index]);
      for (auto [next, end] = added_steps.equal_range(index); next != end; ++next) {
        trace.steps.push_back(next->second);
      }
    }
  }

  const MappingContext& context_;
  MappedTraceSet& mapped_;
  PathLookup old_lookup_;
  PathLookup new_lookup_;
  absl::node_hash_map<std::string, DirectoryChange> changes_;  // By path from the root.
  int64_t remaining_entry_count_ = kMaxNewFileSearchEntries;
};

}  // namespace

Status AddNewFiles(const MappingContext& context, MappedTraceSet& mapped) {
  NewFilePredictor predictor(context, mapped);
  for (TraceSet::Member& trace : mapped.traces) {
    ZENITH_RETURN_IF_ERROR(predictor.ExtendTrace(trace));
  }
  return OkStatus();
}

}  // namespace zenith
