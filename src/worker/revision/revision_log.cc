#include "worker/revision/revision_log.h"

#include <algorithm>
#include <set>

#include "base/byte_stream.h"
#include "worker/revision/index_lookup.h"

namespace zenith {
namespace {

// A record has about 1.5 KB, unless its chain of key lists is long.
constexpr uint64_t kMaxRecordBytes = 256 * kKiB;

}  // namespace

RevisionLog::RevisionLog(FileSystem& file_system, std::string directory, PublicKey trusted_root,
                         const TreeReader& local_reader)
    : file_system_(file_system),
      directory_(std::move(directory)),
      trusted_root_(std::move(trusted_root)),
      local_reader_(local_reader) {}

void RevisionLog::StartLoad() {
  disk_thread_.Submit([this] {
    const auto names = file_system_.ListDirectory(directory_).value_or(std::vector<std::string>());
    for (const std::string& name : names) LoadRecord(name).IgnoreError();
  });
}

void RevisionLog::AddRecord(uint64_t slot, const Record& record) {
  const MutexLock lock(mutex_);
  const Record stored = records_by_slot_[slot];
  // FindRevision needs a lookup from after the last purge, even if the root is unchanged.
  const bool is_outdated_lookup =
      slot >= kSlotCount && stored.manifest != nullptr &&
      stored.manifest->manifest.purge_revision != record.manifest->manifest.purge_revision;
  if (stored.revision == record.revision && !is_outdated_lookup) return;
  KeepIfRewritten(stored, record);
  SetSlot(slot, record);
}

void RevisionLog::SetSlot(uint64_t slot, const Record& record) {
  records_by_slot_[slot] = record;
  disk_thread_.TrySubmit([this, slot, record] { SaveRecord(slot, record).IgnoreError(); });
}

void RevisionLog::KeepIfRewritten(const Record& old_record, const Record& new_record) {
  const Revision& revision = old_record.revision;
  if (old_record.manifest != nullptr && revision.number == new_record.revision.number &&
      old_record.manifest->manifest.purge_revision < new_record.manifest->manifest.purge_revision &&
      revision != new_record.revision) {
    SetSlot(2 * kSlotCount + revision.root.hash.bytes[0] % kSlotCount, old_record);
  }
}

void RevisionLog::CopyToKeptSlot(const ObjectRef& root) {
  const MutexLock lock(mutex_);
  const auto found =
      std::find_if(records_by_slot_.rbegin(), records_by_slot_.rend(),
                   [&](const auto& item) { return item.second.revision.root == root; });
  if (found == records_by_slot_.rend() || found->first >= kFirstKeptSlot) return;
  uint64_t oldest_slot = kFirstKeptSlot;
  for (uint64_t slot = kFirstKeptSlot; slot < kFirstKeptSlot + kSlotCount; ++slot) {
    if (!records_by_slot_.contains(slot)) return SetSlot(slot, found->second);
    if (records_by_slot_[slot].revision.number < records_by_slot_[oldest_slot].revision.number)
      oldest_slot = slot;
  }
  SetSlot(oldest_slot, found->second);
}

std::vector<ObjectRef> RevisionLog::ListExpiringRoots() const {
  std::vector<Revision> revisions;
  const MutexLock lock(mutex_);
  for (auto item = records_by_slot_.lower_bound(kFirstKeptSlot); item != records_by_slot_.end();
       ++item)
    revisions.push_back(item->second.revision);
  std::ranges::sort(revisions, {}, &Revision::number);
  std::vector<ObjectRef> roots;
  for (size_t index = 0; index + kSlotCount / 4 * 3 < revisions.size(); ++index)
    roots.push_back(revisions[index].root);
  return roots;
}

std::vector<Revision> RevisionLog::ListRevisionsFromSlot(uint64_t first_slot,
                                                         const VerifiedManifest& adopted) const {
  std::vector<Revision> revisions;
  const MutexLock lock(mutex_);
  for (const auto& [slot, record] : records_by_slot_) {
    if (slot >= first_slot &&
        CompareManifests(adopted, *record.manifest) != ManifestOrder::kVoidsCurrent)
      revisions.push_back(record.revision);
  }
  return revisions;
}

std::optional<Revision> RevisionLog::FindRevision(const VerifiedManifest& adopted,
                                                  uint64_t number) const {
  const MutexLock lock(mutex_);
  for (const auto& [slot, record] : records_by_slot_) {
    if (record.revision.number == number &&
        record.manifest->manifest.purge_revision == adopted.manifest.purge_revision &&
        CompareManifests(adopted, *record.manifest) != ManifestOrder::kVoidsCurrent) {
      return record.revision;
    }
  }
  return std::nullopt;
}

std::vector<std::shared_ptr<const VerifiedManifest>> RevisionLog::ListPurgeManifests(
    const VerifiedManifest& adopted) const {
  std::vector<std::shared_ptr<const VerifiedManifest>> manifests;
  std::set<ObjectRef> purge_lists = {ObjectRef()};
  const MutexLock lock(mutex_);
  for (const auto& [slot, record] : records_by_slot_) {
    if (CompareManifests(adopted, *record.manifest) != ManifestOrder::kVoidsCurrent &&
        purge_lists.insert(record.manifest->manifest.purge_list).second) {
      manifests.push_back(record.manifest);
    }
  }
  return manifests;
}

Status RevisionLog::LoadRecord(const std::string& name) {
  const std::optional<uint64_t> slot = ParseUint64(name);
  if (!slot || *slot >= 4 * kSlotCount) return InvalidArgumentError("{} is no slot", Quote(name));
  ZENITH_ASSIGN_OR_RETURN(const std::string content,
                          ReadFile(file_system_, directory_ + "/" + name, kMaxRecordBytes));
  ByteReader reader(content);
  const uint64_t number = reader.ReadVarint();
  ZENITH_ASSIGN_OR_RETURN(VerifiedManifest verified,
                          DecodeTrustRecord(reader.ReadString(), trusted_root_));
  Revision revision = MakeRevision(verified.manifest);
  if (number != revision.number) {
    ZENITH_ASSIGN_OR_RETURN(revision, LookUpRevision(local_reader_, verified.manifest, number));
  }
  const Record record = {revision, std::make_shared<const VerifiedManifest>(std::move(verified))};
  const MutexLock lock(mutex_);
  KeepIfRewritten(record, records_by_slot_.try_emplace(*slot, record).first->second);
  return OkStatus();
}

Status RevisionLog::SaveRecord(uint64_t slot, const Record& record) {
  ByteWriter writer;
  writer.WriteVarint(record.revision.number);
  writer.WriteString(EncodeTrustRecord(*record.manifest));
  ZENITH_RETURN_IF_ERROR(file_system_.CreateDirectories(directory_));
  const std::string path = fmt::format("{}/{}", directory_, slot);
  ZENITH_ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path, OpenMode::kReadWrite));
  return file->WriteAt(0, writer.bytes());
}

}  // namespace zenith
