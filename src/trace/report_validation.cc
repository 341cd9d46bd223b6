#include "trace/report_validation.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "trace/path_lookup.h"
#include "trace/scan_detection.h"
#include "trace/trace_model.h"

namespace zenith {
namespace {

// What interpreters, compilers and the dynamic loader search for in any release. The loader looks
// for each library of the host's C library in every directory of LD_LIBRARY_PATH.
constexpr std::string_view kStandardNames =
    "/__pycache__/gch/aarch64/atomics/avx512_1/glibc-hwcaps/haswell/tls/x86_64/xeon_phi/x86-64-v2/"
    "x86-64-v3/x86-64-v4/libc.so.6/libdl.so.2/libm.so.6/libmvec.so.1/libpthread.so.0/"
    "libresolv.so.2/librt.so.1/libutil.so.1";

auto SplitIntoParts(std::string_view text) {
  return absl::StrSplit(absl::string_view(text.data(), text.size()), absl::ByAnyChar("/."));
}

// The hashes of the parts of published paths.
using PublicParts = absl::flat_hash_set<size_t>;

void AddParts(std::string_view text, PublicParts& public_parts) {
  for (const absl::string_view part : SplitIntoParts(text)) public_parts.insert(absl::HashOf(part));
}

// Bit i stands for the StepKind with the value i.
using KindMask = uint8_t;

KindMask GetKindBit(StepKind kind) { return 1 << static_cast<int>(kind); }

struct ValidKinds {
  std::vector<KindMask> masks;     // By path.
  uint64_t listed_name_count = 0;  // Of the directories whose listing is among the paths.
};

StatusOr<ValidKinds> FindValidKinds(const TreeReader& reader, const EntryPtr& root,
                                    const PathTable& paths) {
  ValidKinds result{std::vector<KindMask>(paths.size())};
  PathLookup lookup(reader, root);
  for (const auto& [prefix, first_path, end_path] : paths.directories()) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, lookup.FindEntry(GetDirectoryPath(prefix)));
    if (!IsDirectory(directory.get())) continue;
    for (uint32_t index = first_path; index < end_path; ++index) {
      KindMask& mask = result.masks[index];
      if (paths.GetName(index).empty()) {
        mask = GetKindBit(StepKind::kListing);
        result.listed_name_count += directory->listing->name_count();
        continue;
      }
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry,
                              reader.LookUp(*directory, paths.GetName(index)));
      mask = GetKindBit(entry == nullptr ? StepKind::kAbsent : StepKind::kLookup);
      if (entry != nullptr && entry->is_file() && entry->size == paths.GetFileSize(index))
        mask |= GetKindBit(StepKind::kRead);
    }
  }
  return result;
}

int64_t CountReads(const TraceSet::Member& trace) {
  return std::ranges::count(trace.steps, StepKind::kRead, &TraceSet::Step::kind);
}

// A sampled trace lacks most of the files from whose names its job has built absent ones. Returns
// the parts of the names in its directories instead.
StatusOr<PublicParts> ListPartsOfOmittedNames(const TreeReader& reader, const EntryPtr& root,
                                              const PathTable& paths) {
  PublicParts public_parts;
  PathLookup lookup(reader, root);
  uint64_t remaining_name_count = kMaxTraceSetSteps;
  for (const auto& [prefix, first_path, end_path] : paths.directories()) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, lookup.FindEntry(GetDirectoryPath(prefix)));
    if (!IsDirectory(directory.get()) || directory->listing->name_count() > remaining_name_count)
      continue;
    remaining_name_count -= directory->listing->name_count();
    ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*directory, 0, [&](const Entry& entry) {
      AddParts(entry.name, public_parts);
      return true;
    }));
  }
  return public_parts;
}

void RemoveStepsWithOtherParts(TraceSet& set, PublicParts public_parts) {
  AddParts(kStandardNames, public_parts);
  std::vector<TraceSet::Step>& steps = set.traces.front().steps;
  std::vector<bool> is_directory_added(set.paths.directories().size());
  for (const TraceSet::Step& step : steps) {
    if (step.kind == StepKind::kAbsent) continue;
    const auto [prefix, name] = set.paths.GetSplitPath(step.path_index);
    AddParts(name, public_parts);
    if (!is_directory_added[set.paths.GetDirectory(step.path_index)])
      AddParts(prefix, public_parts);
    is_directory_added[set.paths.GetDirectory(step.path_index)] = true;
  }
  std::erase_if(steps, [&](const TraceSet::Step& step) {
    if (step.kind != StepKind::kAbsent) return false;
    const auto parts = SplitIntoParts(set.paths.GetName(step.path_index));
    return !std::all_of(parts.begin(), parts.end(), [&](absl::string_view part) {
      return public_parts.contains(absl::HashOf(part));
    });
  });
  set = MakeTraceSet(set.paths, std::move(set.traces));
}

}  // namespace

void RemovePrivateSteps(TraceSet& set) { RemoveStepsWithOtherParts(set, {}); }

Status ValidateTrace(const TreeReader& reader, const EntryPtr& root, TraceSet& set) {
  ZENITH_ASSIGN_OR_RETURN(const ValidKinds kinds, FindValidKinds(reader, root, set.paths));
  TraceSet::Member& trace = set.traces.front();
  const int64_t reported_count = CountReads(trace);
  absl::flat_hash_set<size_t> step_hashes;
  uint64_t byte_count = 0;
  for (TraceSet::Step& step : std::exchange(trace.steps, {})) {
    if ((kinds.masks[step.path_index] & GetKindBit(step.kind)) == 0 ||
        !step_hashes.insert(absl::HashOf(step.path_index, step.kind, step.offset)).second) {
      continue;
    }
    step.length = std::min(step.length, TraceModel::kMaxBytesPerTrace - byte_count);
    byte_count += step.length;
    trace.steps.push_back(step);
    if (byte_count < TraceModel::kMaxBytesPerTrace) continue;
    trace.attributes.is_truncated = true;
    break;
  }
  const int64_t valid_count = CountReads(trace);
  if (valid_count == 0 || 2 * valid_count < reported_count) {
    return InvalidArgumentError("only {} of the {} reported reads match the current revision",
                                valid_count, reported_count);
  }
  if (valid_count < reported_count) trace.attributes.is_exact = false;
  PublicParts public_parts;
  if (trace.attributes.is_sampled) {
    ZENITH_ASSIGN_OR_RETURN(public_parts, ListPartsOfOmittedNames(reader, root, set.paths));
  }
  RemoveStepsWithOtherParts(set, std::move(public_parts));
  // Remove the absent names of an exhaustive scan. Its worker inferred them from other traces, and
  // IsScan would fail with them.
  if (!set.traces.front().attributes.is_exact && IsExhaustive(set, kinds.listed_name_count)) {
    std::erase_if(set.traces.front().steps,
                  [](const TraceSet::Step& step) { return step.kind == StepKind::kAbsent; });
  }
  return OkStatus();
}

}  // namespace zenith
