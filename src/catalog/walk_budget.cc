#include "catalog/walk_budget.h"

namespace zenith {
namespace {

// More than the walks of one commit: for conflicts, for the edit itself and for symlinks.
constexpr uint64_t kFreeWalkCount = 16;

uint64_t CountItems(const Listing& listing) {
  uint64_t count = listing.shards().size() + listing.entries().size();
  for (const Entry& entry : listing.entries()) {
    if (entry.is_directory()) count += CountItems(*entry.listing);
  }
  return count;
}

}  // namespace

Status WalkBudget::ChargeCatalog(const ObjectRef& catalog, const Listing& listing) {
  const uint64_t count = CountItems(listing);
  if (entered_hash_prefixes_.insert(catalog.hash.GetPrefix()).second) {
    remaining_entry_count_ += kFreeWalkCount * count;
  }
  if (count > remaining_entry_count_) {
    return FailedPreconditionError(
        "the change would compare too many copies of the same directories; nothing was changed; "
        "remove the destination first, or change fewer paths at once");
  }
  remaining_entry_count_ -= count;
  return OkStatus();
}

}  // namespace zenith
