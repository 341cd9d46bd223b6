// Finds the packs that hold purged content, and writes their replacements.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "origin/purge/pack_rewriter.h"
#include "origin/purge/purge_messages.h"
#include "replica/object_walker.h"

namespace zenith {

// Where the content may be stored without a retained file that refers to it.
struct StoredCopies {
  Inventory searched_objects;    // Publishers may have uploaded others since.
  std::vector<ObjectRef> packs;  // The result of ScanPacks.
  std::vector<Extent> extents;   // From the deduplication index, which also knows collected packs.
};

// Its results cover the union of the manifests that it has been given, so it follows a head that
// moves. The arguments must outlive it. Not thread-safe.
class PackPurger {
 public:
  // `writer` stores into `objects`.
  PackPurger(const ObjectLoader& loader, const TreeReader& reader, ObjectStore& objects,
             ObjectWriter writer, const PurgeRequest& request, StoredCopies copies);

  // Searches the stored objects that it has not searched yet.
  Status ScanNewObjects(const std::stop_token& stop_token);

  // Reads only the catalogs that no earlier manifest reached, unless they add purged content to a
  // pack that an earlier one uses. Returns whether the results for such a pack may have changed.
  StatusOr<bool> AddManifest(const Manifest& manifest);

  // Stores an object that needs no search, unless the request is a dry run.
  Status WriteObject(const ObjectRef& object, const std::string& bytes);

  PurgedPacks ListPurgedPacks() const;
  std::vector<Hash> ListNewPacks() const;  // Sorted and distinct.
  // Of the files that keep a part of the purged bytes.
  const SharedBytesByContent& shared_bytes() const { return shared_bytes_; }
  const Inventory& inventory() const { return copies_.searched_objects; }

 private:
  struct PackRanges {
    BlockRanges purged;
    BlockRanges used;  // By the files that stay.
    BlockUsers users;  // Likewise, but only their extents that can hold a sharing window.

    bool operator==(const PackRanges&) const = default;
  };
  struct Pack {
    PackRanges ranges;
    std::optional<PackRanges> rewritten_ranges;  // Those for which the next fields were computed.
    std::optional<std::vector<Relocation>> relocations;
    std::vector<Hash> new_packs;
  };

  // Returns the packs that the new catalogs of `manifest` use.
  StatusOr<std::set<ObjectRef>> AddPurgedRanges(const Manifest& manifest);
  Status ScanUsedPacks(const std::set<ObjectRef>& used_packs);
  Status AddStoredCopies(const Manifest& manifest);
  Status AddUsedRanges(const Manifest& manifest);
  Status ReplacePack(const ObjectRef& object, Pack& pack);

  const ObjectLoader& loader_;
  const TreeReader& reader_;
  ObjectStore& objects_;
  const ObjectWriter writer_;
  const PurgeRequest& request_;
  StoredCopies copies_;
  ObjectWalker purged_walker_;
  std::unique_ptr<ObjectWalker> used_walker_;
  absl::flat_hash_set<HashPrefix> earlier_packs_;  // Those that earlier manifests use.
  std::map<ObjectRef, Pack> packs_;                // Those that may hold the content.
  SharedBytesByContent shared_bytes_;
};

}  // namespace zenith
