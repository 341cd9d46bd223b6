#include "replication/testing/simulated_store.h"

#include "format/trust.h"

namespace zenith::replication {
namespace {

void SetKeyList(RepositoryHead& head, uint8_t number) {
  const PublicKey key = PublicKey::FromHex(fmt::format("{:064x}", number)).value();
  head.key_list.number = head.manifest.key_list_number = number;
  head.key_list.signing_keys = {key};
  head.manifest.signing_key = key;
  head.manifest.key_list.hash = Hash{{number}};
}

}  // namespace

RevisionPointer MakeFirstRevision() {
  auto revision = std::make_shared<SimulatedRevision>();
  revision->head.text = "0";
  SetKeyList(revision->head, 1);
  return revision;
}

RevisionPointer MakeRevision(const SimulatedRevision& parent, size_t index, uint64_t number,
                             uint64_t publish, bool rotates_key) {
  auto revision = std::make_shared<SimulatedRevision>(parent);
  RepositoryHead& head = revision->head;
  revision->publishes |= publish;
  head.text = std::to_string(index);
  head.manifest.revision = number;
  if (rotates_key) {
    head.key_list.revoked_signing_keys = {{head.manifest.signing_key, number - 1}};
    SetKeyList(head, 2);
  }
  return revision;
}

StatusOr<bool> ShouldAdopt(const SimulatedDisk& disk, const SimulatedRevision& offered,
                           std::span<const EpochHistory> peer_histories, bool is_replica) {
  if (disk.head == nullptr) return true;
  const bool is_higher = offered.number() > disk.head->number();
  if (disk.head->is_rotated() && !offered.is_rotated() && is_higher) {
    return UnauthenticatedError("the signing key of revision {} is revoked", offered.number());
  }
  const NodeRecord& record = disk.record;
  if (is_higher && is_replica && offered.is_rotated() && !disk.head->is_rotated() && record.epoch &&
      record.key_list &&
      IsSuperseded({{{*record.epoch, *record.key_list}}}, offered.number(),
                   offered.head.manifest.key_list.hash)) {
    return UnavailableError("revision {} has a lost key change", offered.number());
  }
  if (is_higher || !IsVoidedBy(disk.head->head.manifest, offered.head.key_list)) return is_higher;
  std::vector<EpochHistory> histories(peer_histories.begin(), peer_histories.end());
  if (disk.record.epoch && disk.record.key_list) {
    histories.push_back({*disk.record.epoch, *disk.record.key_list});
  }
  if (histories.empty() && disk.record.IsEpochLost()) return UnavailableError("no epoch record");
  return !IsSuperseded(histories, offered.number(), offered.head.manifest.key_list.hash);
}

}  // namespace zenith::replication
