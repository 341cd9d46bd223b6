// Maps traces to the content of another release, for inheritance and for start packs.
//
// A mapping must be idempotent: a replayed job reports what was preloaded, used or not, so whatever
// one mapping adds is in the input of the next.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/tree_reader.h"
#include "format/trace.h"
#include "trace/file_aligner.h"

namespace zenith {

struct ReleaseLocation {
  EntryPtr root;
  std::string path;
};

// The files that a mapping has added to the traces of a release, by their path in it, each with the
// estimated probability that a job reads it.
using PredictedFiles = std::map<std::string, double, std::less<>>;

struct MappingContext {
  const TreeReader& reader;  // Thread-safe.
  ReleaseLocation release;
  // The release on which the traces were recorded. Without it, no files are added.
  std::optional<ReleaseLocation> predecessor;
  const PredictedFiles* predicted_files = nullptr;  // Of `predecessor`.
  FileAligner* aligner = nullptr;                   // If null, offsets are only scaled.
  int thread_count = 4;
  bool keeps_predecessors = true;  // Otherwise only rebuilt files get MappedPath::predecessor.
};

// What a path of the traces corresponds to, for one kind of step.
struct MappedPath {
  bool IsRebuilt() const { return old_size != size; }

  std::string old_path;  // In the traces; empty for an added file.
  std::string path;      // From the root.
  StepKind kind = StepKind::kRead;
  uint64_t old_size = 0;
  uint64_t size = 0;
  EntryPtr entry;        // Only for a rebuilt file.
  EntryPtr predecessor;  // The file that `old_path` names, or null.
};

struct MappedTraceSet {
  // In no order. A path can occur several times. Appending keeps views of them valid.
  std::deque<MappedPath> paths;
  // One per input trace. A trace whose steps change is no longer exact, and one that hardly fits
  // the release has no steps.
  std::vector<TraceSet::Member> traces;
  PredictedFiles predicted_files;
};

// Replaces names as StepResolver does, moves the ranges of each file whose size has changed, and
// adds the new files that the jobs will probably read.
StatusOr<MappedTraceSet> MapTraces(const MappingContext& context, std::span<const TraceSet> sets);

// Returns the traces of `mapped` without their steps outside `release`, and relative to it.
TraceSet BuildMappedSet(const MappedTraceSet& mapped, std::string_view release);

}  // namespace zenith
