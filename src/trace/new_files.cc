#include "trace/new_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <atomic>

#include "base/thread_pool.h"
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
  std::string_view old_path;  // In the traces.
  std::string_view path;      // From the root.
  CountsByKind old_counts;    // Of the children that are not new.
  std::vector<MappedPath> new_files;
  uint32_t first_path_index = 0;  // Of `new_files`, once they are in MappedTraceSet::paths.
};

// What one trace has read in a directory.
struct DirectoryUse {
  const DirectoryChange* change = nullptr;
  size_t step_index = 0;  // Of the first read in or below it.
  CountsByKind read_counts;
};
using DirectoryUses = std::map<std::string_view, DirectoryUse>;

struct Candidate {
  uint32_t path_index = 0;
  double probability = 0;
  std::optional<size_t> step_index;  // The step that it follows, unless the trace has it already.
};

// One for each thread.
class DirectoryComparer {
 public:
  DirectoryComparer(const MappingContext& context, std::atomic<int64_t>& remaining_entry_count)
      : context_(context),
        remaining_entry_count_(remaining_entry_count),
        old_lookup_(context.reader, context.predecessor->root),
        new_lookup_(context.reader, context.release.root) {}

  // A child is new unless the old directory has its name, or has a removed child with the same
  // masked name.
  Status CompareDirectories(DirectoryChange& change) {
    const std::string& old_release = context_.predecessor->path;
    const EntryPtr old_directory =
        old_lookup_
            .FindEntry(change.old_path.empty() ? old_release
                                               : AppendName(old_release, change.old_path))
            .value_or(nullptr);
    const auto old_children = ListChildren(old_directory.get()).value_or(std::vector<Entry>());
    if (old_children.empty()) return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, new_lookup_.FindEntry(change.path));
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
        ZENITH_RETURN_IF_ERROR(AddFiles(change.path, child, change));
      }
    }
    return OkStatus();
  }

 private:
  StatusOr<std::vector<Entry>> ListChildren(const Entry* directory) {
    std::vector<Entry> children;
    if (!IsDirectory(directory) || directory->listing->name_count() > kMaxDirectoryNames ||
        remaining_entry_count_ <= 0) {
      return children;
    }
    children.reserve(directory->listing->name_count());
    ZENITH_RETURN_IF_ERROR(context_.reader.ListDirectory(*directory, 0, [&](const Entry& child) {
      children.push_back(
          {.name = child.name, .type = child.type, .size = child.size, .listing = child.listing});
      return true;
    }));
    remaining_entry_count_ -= std::ssize(children);
    return children;
  }

  Status AddFiles(std::string_view directory_path, const Entry& entry, DirectoryChange& change) {
    const std::string path = AppendName(directory_path, entry.name);
    if (path.size() > kMaxTracePathBytes) return OkStatus();
    if (entry.is_file() && entry.size > 0 && entry.size <= kMaxNewFileBytes)
      change.new_files.push_back({.path = path, .old_size = entry.size, .size = entry.size});
    ZENITH_ASSIGN_OR_RETURN(const auto children, ListChildren(&entry));
    for (const Entry& child : children) ZENITH_RETURN_IF_ERROR(AddFiles(path, child, change));
    return OkStatus();
  }

  const MappingContext& context_;
  std::atomic<int64_t>& remaining_entry_count_;
  PathLookup old_lookup_;
  PathLookup new_lookup_;
};

class NewFilePredictor {
 public:
  NewFilePredictor(const MappingContext& context, MappedTraceSet& mapped)
      : context_(context), mapped_(mapped) {}

  // Compares the directories at and above the files that the changed traces read.
  Status FindNewFiles() {
    std::vector<bool> is_read(mapped_.paths.size());
    for (const TraceSet::Member& trace : mapped_.traces) {
      if (!HasRebuiltFile(trace)) continue;
      for (const TraceSet::Step& step : trace.steps) {
        if (step.kind == StepKind::kRead) is_read[step.path_index] = true;
      }
    }
    // In the order of `mapped_.paths`, so that each thread stays within few catalogs.
    std::vector<DirectoryChange*> changes;
    for (size_t index = 0; index < is_read.size(); ++index) {
      if (!is_read[index]) continue;
      VisitAncestors(mapped_.paths[index], [&](std::string_view old_path, std::string_view path) {
        const auto [found, is_new] = changes_.try_emplace(path, DirectoryChange{old_path, path});
        if (is_new) changes.push_back(&found->second);
        return is_new;
      });
    }
    std::atomic<int64_t> remaining_entry_count = kMaxNewFileSearchEntries;
    const size_t task_count = std::min<size_t>(context_.thread_count, changes.size());
    ZENITH_RETURN_IF_ERROR(RunInParallel(task_count, context_.thread_count, [&](size_t task) {
      DirectoryComparer comparer(context_, remaining_entry_count);
      for (size_t index = changes.size() * task / task_count;
           index < changes.size() * (task + 1) / task_count; ++index)
        ZENITH_RETURN_IF_ERROR(comparer.CompareDirectories(*changes[index]));
      return OkStatus();
    }));
    for (DirectoryChange* change : changes) {
      change->first_path_index = mapped_.paths.size();
      std::ranges::copy(change->new_files, std::back_inserter(mapped_.paths));
      has_new_files_ |= !change->new_files.empty();
    }
    return OkStatus();
  }

  void ExtendTrace(TraceSet::Member& trace) {
    const bool may_add_files = has_new_files_ && HasRebuiltFile(trace);
    std::vector<Candidate> candidates;
    DirectoryUses uses;
    std::vector<bool> is_read(mapped_.paths.size());
    absl::flat_hash_set<std::string_view> read_paths;
    uint64_t read_bytes = 0;
    for (size_t step_index = 0; step_index < trace.steps.size(); ++step_index) {
      const TraceSet::Step& step = trace.steps[step_index];
      if (step.kind != StepKind::kRead) continue;
      const MappedPath& file = mapped_.paths[step.path_index];
      const double probability = GetEarlierProbability(file, trace);
      if (probability == 0) read_bytes += std::max(step.length, kMinFileCostBytes);
      if (is_read[step.path_index]) continue;
      is_read[step.path_index] = true;
      if (probability > 0) candidates.push_back({step.path_index, probability});
      if (may_add_files) read_paths.insert(file.path);
      if (may_add_files && probability == 0) RecordRead(file, step_index, uses);
    }
    AppendCandidates(uses, read_paths, candidates);
    SelectCandidates(std::move(candidates), read_bytes, trace);
  }

 private:
  // Calls `visit` with both paths of each directory above `file`, innermost first, up to the
  // release or until it returns false.
  static void VisitAncestors(const MappedPath& file,
                             absl::FunctionRef<bool(std::string_view, std::string_view)> visit) {
    if (file.old_path.starts_with("../")) return;
    std::string_view old_path = file.old_path;
    for (std::string_view path = file.path; !old_path.empty();) {
      old_path = GetDirectoryPath(old_path);
      path = GetDirectoryPath(path);
      if (!visit(old_path, path)) return;
    }
  }

  // Only such a trace gets new files, since unchanged code reads the same files.
  bool HasRebuiltFile(const TraceSet::Member& trace) const {
    return std::ranges::any_of(trace.steps, [&](const TraceSet::Step& step) {
      return step.kind == StepKind::kRead && mapped_.paths[step.path_index].IsRebuilt();
    });
  }

  // Returns 0 unless an earlier mapping has added `file`, and no exact report has confirmed it.
  double GetEarlierProbability(const MappedPath& file, const TraceSet::Member& trace) const {
    if (context_.predicted_files == nullptr || trace.attributes.is_exact) return 0;
    const auto found = context_.predicted_files->find(file.old_path);
    return found == context_.predicted_files->end() ? 0 : found->second;
  }

  void RecordRead(const MappedPath& file, size_t step_index, DirectoryUses& uses) const {
    std::string_view kind = GetExtension(GetLastName(file.path));
    VisitAncestors(file, [&](std::string_view /*old_path*/, std::string_view path) {
      const auto change = changes_.find(path);
      if (change == changes_.end()) return false;
      const auto [use, is_new] = uses.try_emplace(path, DirectoryUse{&change->second, step_index});
      ++use->second.read_counts[std::string(std::exchange(kind, kDirectoryKind))];
      return is_new;
    });
  }

  // The read probability of a new file is the fraction of the old files with its extension in its
  // directory that the trace reads. With few such files, or in a new directory, the fraction over
  // all of the trace's directories dominates.
  void AppendCandidates(const DirectoryUses& uses,
                        const absl::flat_hash_set<std::string_view>& read_paths,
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
      for (uint32_t index = 0; index < use.change->new_files.size(); ++index) {
        const uint32_t path_index = use.change->first_path_index + index;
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
  absl::node_hash_map<std::string_view, DirectoryChange> changes_;  // By path from the root.
  bool has_new_files_ = false;
};

}  // namespace

Status AddNewFiles(const MappingContext& context, MappedTraceSet& mapped) {
  NewFilePredictor predictor(context, mapped);
  ZENITH_RETURN_IF_ERROR(predictor.FindNewFiles());
  for (TraceSet::Member& trace : mapped.traces) predictor.ExtendTrace(trace);
  return OkStatus();
}

}  // namespace zenith
