#include "worker/revision/record_inheritance.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace zenith {
namespace {

bool Voids(const VerifiedManifest& candidate, const VerifiedManifest& current) {
  return CompareManifests(candidate, current) == ManifestOrder::kVoidsCurrent;
}

void RemoveVoidedRevisions(std::vector<MountRecord>& records, const VerifiedManifest* adopted) {
  std::map<ObjectRef, VerifiedManifest> manifests_by_key_list;
  if (adopted != nullptr) manifests_by_key_list.emplace(adopted->manifest.key_list, *adopted);
  for (const MountRecord& record : records)
    manifests_by_key_list.emplace(record.adopted->manifest.key_list, *record.adopted);
  const auto is_voided = [&](const VerifiedManifest& manifest) {
    return std::ranges::any_of(manifests_by_key_list,
                               [&](const auto& item) { return Voids(item.second, manifest); });
  };
  std::erase_if(records, [&](const MountRecord& record) { return is_voided(*record.adopted); });
  for (MountRecord& record : records) {
    if (record.shown.number > 0 && is_voided(*record.shown.manifest)) record.shown = {};
  }
}

}  // namespace

std::optional<MountRecord> SelectInheritedRecord(std::vector<MountRecord> others,
                                                 const MountStart& start) {
  RemoveVoidedRevisions(others, start.adopted);
  const auto voids_own = [&](const MountRecord& record) {
    return start.adopted != nullptr && Voids(*record.adopted, *start.adopted);
  };
  const bool is_voided = std::ranges::any_of(others, voids_own);
  if (is_voided) std::erase_if(others, std::not_fn(voids_own));
  if (others.empty()) return std::nullopt;
  if (const auto is_newer_equivalent =
          [&](const MountRecord& record) {
            return record.is_equivalent &&
                   (start.adopted == nullptr ||
                    CompareManifests(*record.adopted, *start.adopted) == ManifestOrder::kNewer);
          };
      std::ranges::any_of(others, is_newer_equivalent)) {
    const MountRecord newest = std::ranges::max(others, {}, [&](const MountRecord& record) {
      return std::pair(is_newer_equivalent(record), record.adopted->manifest.revision);
    });
    if (newest.shown.number >= start.get_min_number(newest.adopted->key_list)) return newest;
  }
  const auto reaches_floor = [&](const MountRecord& record) {
    const uint64_t min_number = start.get_min_number(record.adopted->key_list);
    return min_number > 0 && record.shown.number >= min_number;
  };
  // The lowest revision that reaches the floor is the likeliest to be the mount's own. The newest
  // manifest knows of the most withdrawals.
  MountRecord best = std::ranges::max(others, {}, [&](const MountRecord& record) {
    return std::tuple(reaches_floor(record) ? ~record.shown.number : 0, record.shown.number > 0,
                      record.adopted->manifest.revision, record.shown.number);
  });
  const bool lacks_revision = !start.is_online && start.number == 0;
  if (is_voided || lacks_revision || (start.GoesBack() && reaches_floor(best))) return best;
  return std::nullopt;
}

}  // namespace zenith
