#include "trace/report_validation.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "trace/path_lookup.h"
#include "trace/trace_model.h"

namespace zenith {
namespace {

StatusOr<bool> IsStepValid(PathLookup& lookup, const ProfileStep& step) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, lookup.FindEntry(step.path));
  if (step.kind == StepKind::kAbsent) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr parent, lookup.FindEntry(GetDirectoryPath(step.path)));
    return entry == nullptr && IsDirectory(parent.get());
  }
  if (entry == nullptr) return false;
  if (step.kind == StepKind::kRead) return entry->is_file() && entry->size == step.file_size;
  return step.kind == StepKind::kLookup || entry->is_directory();
}

int64_t CountReads(const Profile& steps) {
  return std::ranges::count(steps, StepKind::kRead, &ProfileStep::kind);
}

// True if `steps` are valid and touch nearly all names of the directories that they list, and
// hardly anything else.
StatusOr<bool> IsExhaustive(PathLookup& lookup, const Profile& steps) {
  constexpr double kMinFraction = 0.85;
  absl::flat_hash_set<std::string_view> paths;
  absl::flat_hash_set<std::string_view> listed_directories;
  uint64_t name_count = 0;
  for (const ProfileStep& step : steps) {
    if (step.kind != StepKind::kAbsent) paths.insert(step.path);
    if (step.kind != StepKind::kListing || !listed_directories.insert(step.path).second) continue;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, lookup.FindEntry(step.path));
    name_count += directory->listing->name_count();
  }
  const int64_t listed_count = std::ranges::count_if(paths, [&](std::string_view path) {
    return listed_directories.contains(GetDirectoryPath(path));
  });
  return static_cast<double>(listed_count) >=
         kMinFraction * static_cast<double>(std::max<uint64_t>(name_count, paths.size()));
}

}  // namespace

void RemovePrivateSteps(Profile& steps) {
  absl::flat_hash_set<std::string> public_parts = {
      "",    "__pycache__", "aarch64",  "atomics",   "avx512_1",  "glibc-hwcaps", "haswell",
      "tls", "x86_64",      "xeon_phi", "x86-64-v2", "x86-64-v3", "x86-64-v4",    "gch"};
  const auto split_parts = [](const std::string& path) {
    return absl::StrSplit(path, absl::ByAnyChar("/."));
  };
  for (const ProfileStep& step : steps) {
    if (step.kind == StepKind::kAbsent) continue;
    for (const absl::string_view part : split_parts(step.path)) public_parts.emplace(part);
  }
  std::erase_if(steps, [&](const ProfileStep& step) {
    if (step.kind != StepKind::kAbsent) return false;
    const std::string name = step.path.substr(step.path.rfind('/') + 1);
    const auto parts = split_parts(name);
    return !std::all_of(parts.begin(), parts.end(),
                        [&](absl::string_view part) { return public_parts.contains(part); });
  });
}

Status ValidateTrace(const TreeReader& reader, const EntryPtr& root, Trace& trace) {
  const int64_t reported_count = CountReads(trace.steps);
  PathLookup lookup(reader, root);
  absl::flat_hash_set<size_t> step_hashes;
  uint64_t byte_count = 0;
  for (ProfileStep& step : std::exchange(trace.steps, {})) {
    if (byte_count == TraceModel::kMaxBytesPerTrace) break;
    ZENITH_ASSIGN_OR_RETURN(const bool is_valid, IsStepValid(lookup, step));
    if (!is_valid || !step_hashes.insert(absl::HashOf(step.path, step.kind, step.offset)).second) {
      continue;
    }
    step.length = std::min(step.length, TraceModel::kMaxBytesPerTrace - byte_count);
    byte_count += step.length;
    trace.steps.push_back(std::move(step));
  }
  const int64_t valid_count = CountReads(trace.steps);
  if (valid_count == 0 || 2 * valid_count < reported_count) {
    return InvalidArgumentError("only {} of the {} reported reads match the current revision",
                                valid_count, reported_count);
  }
  if (valid_count < reported_count) trace.attributes.is_exact = false;
  RemovePrivateSteps(trace.steps);
  if (trace.attributes.is_exact) return OkStatus();
  // Remove the absent names of an exhaustive scan. Its worker inferred them from other traces, and
  // IsScan would fail with them.
  ZENITH_ASSIGN_OR_RETURN(const bool is_exhaustive, IsExhaustive(lookup, trace.steps));
  std::erase_if(trace.steps, [&](const ProfileStep& step) {
    return is_exhaustive && step.kind == StepKind::kAbsent;
  });
  return OkStatus();
}

}  // namespace zenith
