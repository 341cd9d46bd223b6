#include "catalog/listing_cursor.h"

#include <algorithm>

#include "catalog/walk_budget.h"

namespace zenith {

const Shard* FindShard(const Listing& listing, std::string_view name) {
  const auto shard = std::ranges::lower_bound(listing.shards(), name, {}, &Shard::last_name);
  return shard == listing.shards().end() || name < shard->first_name ? nullptr : &*shard;
}

ListingCursor::ListingCursor(const TreeReader& reader, ListingPtr listing) : reader_(reader) {
  if (listing != nullptr && listing->name_count() > 0) stack_.push_back({std::move(listing)});
}

StatusOr<const Entry*> ListingCursor::LoadEntry() {
  while (GetShard() != nullptr) ZENITH_RETURN_IF_ERROR(EnterShard());
  return GetEntry();
}

void ListingCursor::Advance() {
  for (; !stack_.empty(); stack_.pop_back()) {
    Frame& frame = stack_.back();
    if (++frame.index < frame.listing->entries().size() + frame.listing->shards().size()) return;
  }
}

const Entry* ListingCursor::GetEntry() const {
  if (IsAtEnd() || stack_.back().listing->entries().empty()) return nullptr;
  return &stack_.back().listing->entries()[stack_.back().index];
}

const Shard* ListingCursor::GetShard() const {
  if (IsAtEnd() || stack_.back().listing->shards().empty()) return nullptr;
  return &stack_.back().listing->shards()[stack_.back().index];
}

const std::string& ListingCursor::GetName() const {
  const Shard* shard = GetShard();
  return shard != nullptr ? shard->first_name : GetEntry()->name;
}

Status ListingCursor::EnterShard() {
  ZENITH_ASSIGN_OR_RETURN(ListingPtr listing, reader_.LoadShard(*GetShard()));
  if (WalkBudget* budget = reader_.walk_budget()) {
    ZENITH_RETURN_IF_ERROR(budget->ChargeCatalog(GetShard()->catalog, *listing));
  }
  stack_.push_back({std::move(listing)});
  return OkStatus();
}

}  // namespace zenith
