#include "store/complete_set.h"

#include "base/logging.h"

namespace zenith {
namespace {

// A record is a hash, a kind (1 byte), a size (4 bytes, little-endian) and a checksum of those.
constexpr size_t kPayloadBytes = Hash::kSize + 5;
constexpr size_t kRecordBytes = 48;
constexpr size_t kRecordsPerRead = 16384;

std::string ComputeChecksum(std::string_view payload) {
  return std::string(ComputeHash(payload).AsBytes().substr(0, kRecordBytes - kPayloadBytes));
}

std::string EncodeRecord(const Hash& hash, ObjectKind kind, uint32_t size) {
  std::string record(hash.AsBytes());
  record += static_cast<char>(kind);
  for (int shift = 0; shift < 32; shift += 8) record += static_cast<char>(size >> shift);
  return record + ComputeChecksum(record);
}

std::optional<Reference> DecodeRecord(std::string_view record) {
  const std::string_view payload = record.substr(0, kPayloadBytes);
  if (record.substr(kPayloadBytes) != ComputeChecksum(payload)) return std::nullopt;
  Reference reference{static_cast<ObjectKind>(payload[Hash::kSize]),
                      {Hash::FromBytes(payload.substr(0, Hash::kSize)), 0}};
  for (size_t index = kPayloadBytes - 1; index > Hash::kSize; --index) {
    reference.object.size = reference.object.size << 8 | static_cast<uint8_t>(payload[index]);
  }
  return reference;
}

}  // namespace

StatusOr<std::unique_ptr<CompleteSet>> CompleteSet::Open(FileSystem* file_system,
                                                         std::string path) {
  std::unique_ptr<CompleteSet> set(new CompleteSet(file_system, std::move(path)));
  const MutexLock lock(set->mutex_);
  ZENITH_RETURN_IF_ERROR(set->Load());
  return set;
}

Status CompleteSet::Load() {
  const auto file = file_system_.OpenFile(path_, OpenMode::kRead);
  if (!file.ok()) return absl::IsNotFound(file.status()) ? OkStatus() : file.status();
  std::string buffer(kRecordsPerRead * kRecordBytes, '\0');
  for (uint64_t offset = 0;; offset += buffer.size()) {
    ZENITH_ASSIGN_OR_RETURN(const size_t read_size, (*file)->ReadAt(offset, buffer));
    for (size_t start = 0; start + kRecordBytes <= read_size; start += kRecordBytes) {
      if (const auto record = DecodeRecord(std::string_view(buffer).substr(start, kRecordBytes))) {
        members_[record->object.hash] = {static_cast<uint32_t>(record->object.size), record->kind};
      }
    }
    if (read_size < buffer.size()) return OkStatus();
  }
}

std::optional<Reference> CompleteSet::Find(const Hash& hash) const {
  const MutexLock lock(mutex_);
  const auto found = members_.find(hash);
  if (found == members_.end()) return std::nullopt;
  return Reference{found->second.kind, {hash, found->second.size}};
}

bool CompleteSet::Contains(const ObjectRef& object) const {
  const std::optional<Reference> member = Find(object.hash);
  return member && member->object == object;
}

Status CompleteSet::Append(std::string_view records) {
  ZENITH_ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path_, OpenMode::kReadWrite));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  return file->WriteAt(size - size % kRecordBytes, records);
}

void CompleteSet::Add(std::span<const Reference> references) {
  const MutexLock lock(mutex_);
  std::string records;
  for (const auto& [kind, object] : references) {
    const Member member{static_cast<uint32_t>(object.size), kind};
    if (members_.try_emplace(object.hash, member).second) {
      records += EncodeRecord(object.hash, kind, member.size);
    }
  }
  if (records.empty()) return;
  if (const Status status = Append(records); !status.ok()) {
    LogWarning("the next start will check some catalogs again: {}", status);
  }
}

Status CompleteSet::RetainOnly(const std::function<bool(const Reference&)>& should_retain) {
  const MutexLock lock(mutex_);
  const size_t previous_size = members_.size();
  absl::erase_if(members_, [&](const auto& member) {
    return !should_retain({member.second.kind, {member.first, member.second.size}});
  });
  has_unsaved_removal_ |= members_.size() < previous_size;
  if (!has_unsaved_removal_) return OkStatus();

  std::string records;
  records.reserve(members_.size() * kRecordBytes);
  for (const auto& [hash, member] : members_)
    records += EncodeRecord(hash, member.kind, member.size);
  if (!WriteFileDurably(file_system_, path_, records).ok()) {
    const Status removal = file_system_.RemoveFile(path_);
    if (!removal.ok() && !absl::IsNotFound(removal)) return removal;
    ZENITH_RETURN_IF_ERROR(file_system_.SyncDirectory(GetParentPath(path_)));
    Append(records).IgnoreError();
  }
  has_unsaved_removal_ = false;
  return OkStatus();
}

}  // namespace zenith
