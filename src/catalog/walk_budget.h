#pragma once

#include <absl/container/flat_hash_set.h>

#include "format/entry.h"

namespace zenith {

// Bounds the walks of one change by the size of the distinct catalogs that they enter. Copies share
// catalogs, so a few kilobytes can hold more paths than any walk can visit. Not thread-safe.
class WalkBudget {
 public:
  // A few seconds of comparisons.
  static constexpr uint64_t kDefaultEntryCount = uint64_t{1} << 25;

  explicit WalkBudget(uint64_t entry_count = kDefaultEntryCount)
      : remaining_entry_count_(entry_count) {}

  // Charges for entering `catalog`, whose content is `listing`. Fails once the budget is used up.
  Status ChargeCatalog(const ObjectRef& catalog, const Listing& listing);

 private:
  uint64_t remaining_entry_count_;
  absl::flat_hash_set<uint64_t> entered_hash_prefixes_;
};

}  // namespace zenith
