#include "origin/purge/pack_purger.h"

#include <algorithm>

#include "base/mutex.h"
#include "origin/file_verifier.h"
#include "replica/repository.h"

namespace zenith {
namespace {

constexpr int kWalkThreadCount = 8;

using ExtentVisitor = std::function<void(const Entry&, const Extent&, const ObjectRef& pack)>;

// Calls `visit` for each stored extent in the catalogs of `manifest` that `walker` has not visited.
// The calls of `visit` do not overlap.
Status VisitExtents(const TreeReader& reader, const Manifest& manifest, ObjectWalker& walker,
                    const ExtentVisitor& visit) {
  Mutex mutex;
  const auto visit_extents = [&](const Entry& file, std::span<const Extent> extents) {
    const MutexLock lock(mutex);
    for (const Extent& extent : extents) {
      if (extent.block) visit(file, extent, extent.block->pack);
    }
  };
  const auto visit_catalog = [&](const Reference& catalog) -> StatusOr<std::vector<Reference>> {
    ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, reader.LoadCatalog(catalog.object));
    for (const Entry* file : ListFiles(*listing)) {
      visit_extents(*file, file->extents);
      for (const ExtentPageRef& page : file->extent_pages) {
        ZENITH_ASSIGN_OR_RETURN(const ExtentPagePtr extents, reader.LoadExtentPage(page));
        visit_extents(*file, *extents);
      }
    }
    return ListReferences(*listing);
  };
  return walker.Walk(ListReferences(manifest), visit_catalog,
                     [](const Reference& next) { return next.kind != ObjectKind::kCatalog; });
}

}  // namespace

PackPurger::PackPurger(const ObjectLoader& loader, const TreeReader& reader, ObjectStore& objects,
                       ObjectWriter writer, const PurgeRequest& request, StoredCopies copies)
    : loader_(loader),
      reader_(reader),
      objects_(objects),
      writer_(std::move(writer)),
      request_(request),
      copies_(std::move(copies)),
      purged_walker_(kWalkThreadCount),
      used_walker_(std::make_unique<ObjectWalker>(kWalkThreadCount)) {}

Status PackPurger::ScanNewObjects(const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(std::vector<Hash> hashes, objects_.ListAllObjects());
  ZENITH_ASSIGN_OR_RETURN(const auto packs,
                          ScanPacks(objects_, std::move(hashes), copies_.searched_objects,
                                    request_.fingerprints, stop_token));
  std::ranges::copy(packs, back_inserter(copies_.packs));
  return OkStatus();
}

StatusOr<bool> PackPurger::AddManifest(const Manifest& manifest) {
  ZENITH_ASSIGN_OR_RETURN(const std::set<ObjectRef> used_packs, AddPurgedRanges(manifest));
  ZENITH_RETURN_IF_ERROR(ScanUsedPacks(used_packs));
  ZENITH_RETURN_IF_ERROR(AddStoredCopies(manifest));
  const auto is_earlier = [&](const ObjectRef& object) {
    return earlier_packs_.contains(GetHashPrefix(object.hash));
  };
  const bool needs_earlier_catalogs = std::ranges::any_of(packs_, [&](const auto& item) {
    return is_earlier(item.first) && item.second.rewritten_ranges != item.second.ranges;
  });
  if (needs_earlier_catalogs) used_walker_ = std::make_unique<ObjectWalker>(kWalkThreadCount);
  const size_t pack_count = packs_.size();
  ZENITH_RETURN_IF_ERROR(AddUsedRanges(manifest));
  bool has_changed = needs_earlier_catalogs;
  if (packs_.size() > pack_count) {
    // The walk has added packs, and may have passed some of their users before.
    used_walker_ = std::make_unique<ObjectWalker>(kWalkThreadCount);
    ZENITH_RETURN_IF_ERROR(AddUsedRanges(manifest));
    has_changed = true;
  }
  for (auto& [object, pack] : packs_) {
    if (pack.rewritten_ranges == pack.ranges) continue;
    const auto old_relocations = pack.relocations;
    ZENITH_RETURN_IF_ERROR(ReplacePack(object, pack));
    has_changed |= is_earlier(object) && pack.relocations != old_relocations;
  }
  for (const ObjectRef& object : used_packs) earlier_packs_.insert(GetHashPrefix(object.hash));
  return has_changed;
}

Status PackPurger::WriteObject(const ObjectRef& object, const std::string& bytes) {
  copies_.searched_objects.insert(GetHashPrefix(object.hash));
  return request_.dry_run ? OkStatus() : writer_(object, bytes);
}

PurgedPacks PackPurger::ListPurgedPacks() const {
  PurgedPacks purged_packs;
  for (const auto& [object, pack] : packs_) {
    if (pack.ranges.used.empty()) purged_packs.try_emplace(object.hash);
  }
  for (const auto& [object, pack] : packs_) {
    if (pack.ranges.used.empty()) continue;
    purged_packs.erase(object.hash);
    if (pack.relocations) purged_packs[object.hash] = *pack.relocations;
  }
  return purged_packs;
}

std::vector<Hash> PackPurger::ListNewPacks() const {
  std::set<Hash> hashes;
  for (const auto& [object, pack] : packs_)
    hashes.insert(pack.new_packs.begin(), pack.new_packs.end());
  return {hashes.begin(), hashes.end()};
}

StatusOr<std::set<ObjectRef>> PackPurger::AddPurgedRanges(const Manifest& manifest) {
  absl::flat_hash_set<ObjectRef> used_packs;
  const auto visit = [&](const Entry& file, const Extent& extent, const ObjectRef& object) {
    used_packs.insert(object);
    if (request_.content_hashes.contains(file.content_hash))
      AddRange(extent, packs_[object].ranges.purged);
  };
  ZENITH_RETURN_IF_ERROR(VisitExtents(reader_, manifest, purged_walker_, visit));
  return std::set(used_packs.begin(), used_packs.end());
}

Status PackPurger::ScanUsedPacks(const std::set<ObjectRef>& used_packs) {
  std::vector<Hash> hashes(used_packs.size());
  std::ranges::transform(used_packs, hashes.begin(), &ObjectRef::hash);
  ZENITH_ASSIGN_OR_RETURN(
      const auto packs,
      ScanPacks(objects_, std::move(hashes), copies_.searched_objects, request_.fingerprints, {}));
  std::ranges::copy(packs, back_inserter(copies_.packs));
  // ReplacePack searches a used pack that is absent or corrupt here, once `loader_` has repaired
  // it, or else fails. That includes an irreparable pack, which a mirror or proxy may still store.
  for (const ObjectRef& object : used_packs) {
    if (copies_.searched_objects.insert(GetHashPrefix(object.hash)).second)
      copies_.packs.push_back(object);
  }
  return OkStatus();
}

// A listed pack may not be deleted yet. No revision uses it, so it would lose its relocations.
// A later manifest may use it again.
Status PackPurger::AddStoredCopies(const Manifest& manifest) {
  for (const ObjectRef& object : copies_.packs) {
    ZENITH_ASSIGN_OR_RETURN(const bool is_listed, IsPackPurged(reader_, manifest, object.hash));
    if (!is_listed) packs_.try_emplace(object);
  }
  for (const Extent& extent : copies_.extents) {
    const ObjectRef object = extent.block.value_or(BlockRef()).pack;
    ZENITH_ASSIGN_OR_RETURN(const bool is_listed, IsPackPurged(reader_, manifest, object.hash));
    if (!is_listed) AddRange(extent, packs_[object].ranges.purged);
  }
  return OkStatus();
}

// A publish may have copied a block to another pack, where no catalog names its purged bytes. So
// this also adds the purged ranges of each block to its used copies.
Status PackPurger::AddUsedRanges(const Manifest& manifest) {
  std::multimap<Hash, std::pair<uint32_t, uint32_t>> purged_ranges;  // By the hash of their block.
  for (const auto& [object, pack] : packs_) {
    for (const auto& [block, ranges] : pack.ranges.purged) {
      for (const auto& range : ranges) purged_ranges.emplace(block.hash, range);
    }
  }
  const auto visit = [&](const Entry& file, const Extent& extent, const ObjectRef& object) {
    auto [next, end] = purged_ranges.equal_range(extent.block.value_or(BlockRef()).hash);
    for (; next != end; ++next) {
      const auto [begin_offset, end_offset] = next->second;
      AddRange({extent.block, begin_offset, end_offset - begin_offset},
               packs_[object].ranges.purged);
    }
    // A corrupt file may have given a scanned pack another size.
    const auto found = packs_.lower_bound({object.hash, 0});
    if (found == packs_.end() || found->first.hash != object.hash ||
        request_.content_hashes.contains(file.content_hash)) {
      return;
    }
    PackRanges& ranges = packs_[object].ranges;
    AddRange(extent, ranges.used);
    if (extent.block && extent.length >= kSharingWindowBytes &&
        !request_.fingerprints.hashes().empty()) {
      ranges.users[*extent.block].emplace(extent.block_offset, extent.length, file.content_hash);
    }
    if (OverlapsRange(extent, ranges.purged))
      shared_bytes_[file.content_hash] = std::max(shared_bytes_[file.content_hash], extent.length);
  };
  return VisitExtents(reader_, manifest, *used_walker_, visit);
}

Status PackPurger::ReplacePack(const ObjectRef& object, Pack& pack) {
  pack.rewritten_ranges = pack.ranges;
  if (pack.ranges.used.empty()) return OkStatus();
  const StatusOr<std::string> bytes = loader_(object);
  if (IsAbsentOrCorrupt(bytes.status())) {
    return Status(bytes.status().code(),
                  fmt::format("pack {} may hold the content, and is damaged: {}. Restore it with "
                              "`zenith check --repair-from`, or remove and expire its files",
                              object.hash, bytes.status()));
  }
  ZENITH_RETURN_IF_ERROR(bytes.status());
  // No catalog has the extents of a purged file whose revisions have expired.
  ZENITH_RETURN_IF_ERROR(
      AddSharingUsers(*bytes, pack.ranges.users, request_.fingerprints, shared_bytes_));
  pack.new_packs.clear();
  const ObjectWriter writer = [&](const ObjectRef& new_pack, const std::string& new_bytes) {
    pack.new_packs.push_back(new_pack.hash);
    return WriteObject(new_pack, new_bytes);
  };
  ZENITH_ASSIGN_OR_RETURN(
      pack.relocations,
      RewritePack(*bytes, pack.ranges.used, pack.ranges.purged, request_.fingerprints, writer));
  return OkStatus();
}

}  // namespace zenith
