// The JSON form of a client's state.
#pragma once

#include <nlohmann/json.hpp>

#include "store/disk_cache_checker.h"
#include "worker/content/file_reader.h"
#include "worker/revision/revision_tracker.h"

namespace zenith {

struct ClientState {
  const ClientOptions& options;
  const RevisionTracker& tracker;
  Fetcher& fetcher;
  const DiskCache& disk;
  CacheCheckProgress checks;
  CacheWriterStatistics writes;
  const ReadCounters& reads;
  const ErrorLog& errors;
  uint64_t io_error_count = 0;
};

nlohmann::json FormatClientStatus(const ClientState& state);

// Returns the options with which another client reaches the same repository as the one that
// reported `status`. The cache directory is left empty.
StatusOr<ClientOptions> GetOptionsFromStatus(const nlohmann::json& status);

}  // namespace zenith
