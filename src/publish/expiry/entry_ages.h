// Decides which children of a directory are too old, from what the repository records.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "catalog/tree_reader.h"
#include "format/manifest.h"

namespace zenith {

enum class AgeOrder : uint8_t {
  kPublished,  // By the revision that last created or replaced the entry.
  kMtime,
  kName,  // With numbers compared by value. It gives no time.
};

// An entry stays if either limit keeps it. At least one must be set.
struct RetentionPolicy {
  AgeOrder order = AgeOrder::kPublished;
  std::optional<uint64_t> kept_count;
  std::optional<Duration> max_age;
  uint64_t head_age_ms = 0;  // The origin's run time since the head. Only `max_age` needs it.
};

// Returns the names of those `entries`, children of `directory_path` in `head`, that `policy` does
// not keep, oldest first. Returns kFailedPrecondition if the records do not decide that.
StatusOr<std::vector<std::string>> SelectOldEntries(const TreeReader& reader, const Manifest& head,
                                                    const TreePath& directory_path,
                                                    const std::vector<Entry>& entries,
                                                    const RetentionPolicy& policy);

}  // namespace zenith
