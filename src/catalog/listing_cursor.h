#pragma once

#include <vector>

#include "catalog/tree_reader.h"

namespace zenith {

// Returns the shard of `listing` whose range covers `name`, or null.
const Shard* FindShard(const Listing& listing, std::string_view name);

// Steps through one directory in name order, for merges. The current item is an entry, or a shard
// that the caller may skip without loading it. `reader` must outlive the cursor. Not thread-safe.
class ListingCursor {
 public:
  // A null `listing` is empty.
  ListingCursor(const TreeReader& reader, ListingPtr listing);

  // Returns the current entry, loading shards as needed; null at the end. The pointer is valid
  // until the next Advance.
  StatusOr<const Entry*> LoadEntry();
  // Moves past the current entry or shard.
  void Advance();

  bool IsAtEnd() const { return stack_.empty(); }
  // Each returns null unless the current item is of its kind.
  const Entry* GetEntry() const;
  const Shard* GetShard() const;
  // The first name of the current item. Must not be called at the end.
  const std::string& GetName() const;
  // Replaces the current shard by its items.
  Status EnterShard();

 private:
  struct Frame {
    ListingPtr listing;
    size_t index = 0;
  };

  const TreeReader& reader_;
  std::vector<Frame> stack_;
};

}  // namespace zenith
