// Finds the traces that a new revision will inherit, and maps them to its files.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "publish/review/draft_store.h"
#include "publish/start_packs/source_survey.h"
#include "trace/predecessor_finder.h"
#include "trace/trace_model.h"

namespace zenith {

struct FileHistory {
  EntryPtr predecessor;  // The published file that the traces name, or null.
  // Those that know the file with another size. Their ranges name only regions, not pages.
  TraceMask scaled_traces = 0;
};

struct MappedTraces {
  TraceModel model;                    // Only reads. Paths start at the root of the new revision.
  std::vector<FileHistory> histories;  // By path index.
  uint64_t release_bytes = 0;          // Of the smallest directory that holds all paths.
  bool has_new_profile = false;
  std::optional<Succession> succession;  // If it inherits traces.
};

// Returns the traces in `index`, the `profiles` and the `recorded_profiles` of the releases that
// `operations` write. Their root catalogs may be outlines. A trace that cannot be loaded or parsed
// is omitted.
StatusOr<std::vector<MappedTraces>> LoadReleaseTraces(
    const DraftStore& draft, const TraceIndex& index, std::span<const Operation> operations,
    std::map<std::string, ProfileItems> profiles,
    const std::map<std::string, Profile>& recorded_profiles);

}  // namespace zenith
