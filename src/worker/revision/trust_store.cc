#include "worker/revision/trust_store.h"

#include "base/byte_stream.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxRecordBytes = 64 * kMiB;
// Files are padded to a multiple of this, so that a longer record rarely needs more disk space.
constexpr size_t kPaddingBytes = 16 * kKiB;
// Every slot in use slows Load, so a writer waits briefly for the first.
constexpr std::chrono::milliseconds kFirstSlotTimeout{250};
constexpr int kMaxSlotCount = 256;

}  // namespace

bool IsNewerRecord(const std::optional<VerifiedManifest>& left,
                   const std::optional<VerifiedManifest>& right) {
  if (!left || !right) return left.has_value();
  const ManifestOrder order = CompareManifests(*left, *right);
  return order == ManifestOrder::kNewer || order == ManifestOrder::kVoidsCurrent;
}

TrustStore::TrustStore(FileSystem& file_system, std::string directory, PublicKey trusted_root)
    : file_system_(file_system),
      directory_(std::move(directory)),
      trusted_root_(std::move(trusted_root)) {}

std::string TrustStore::GetCopyPath(int copy_index) const {
  return fmt::format("{}/{}-{}.manifest", directory_, trusted_root_.ToHex().substr(0, 16),
                     copy_index);
}

StatusOr<std::optional<VerifiedManifest>> TrustStore::LoadFile(const std::string& path) const {
  const StatusOr<std::string> content = ReadFile(file_system_, path, kMaxRecordBytes);
  if (absl::IsNotFound(content.status())) return std::nullopt;
  ZENITH_RETURN_IF_ERROR(content.status());
  StatusOr<VerifiedManifest> record =
      DecodeTrustRecord(ByteReader(*content).ReadString(), trusted_root_);
  if (!record.ok()) return std::nullopt;
  return *std::move(record);
}

StatusOr<std::optional<VerifiedManifest>> TrustStore::Load() const {
  const StatusOr<std::vector<std::string>> names = file_system_.ListDirectory(directory_);
  if (absl::IsNotFound(names.status())) return std::nullopt;
  ZENITH_RETURN_IF_ERROR(names.status());
  // After a rotation of the root key, the newest record may be filed under the previous key.
  std::optional<VerifiedManifest> newest;
  for (const std::string& name : *names) {
    if (!name.ends_with(".manifest")) continue;
    ZENITH_ASSIGN_OR_RETURN(auto record, LoadFile(directory_ + "/" + name));
    if (IsNewerRecord(record, newest)) newest = std::move(record);
  }
  return newest;
}

Status TrustStore::WriteCopy(int copy_index, std::string_view content, bool should_sync) {
  ZENITH_ASSIGN_OR_RETURN(const auto file,
                          file_system_.OpenFile(GetCopyPath(copy_index), OpenMode::kReadWrite));
  ZENITH_RETURN_IF_ERROR(file->WriteAt(0, content));
  return should_sync ? file->Sync() : OkStatus();
}

Status TrustStore::Save(const VerifiedManifest& manifest) {
  ZENITH_RETURN_IF_ERROR(file_system_.CreateDirectories(directory_));
  int slot = 0;
  StatusOr<FileDescriptor> lock =
      WaitForFileLock(directory_ + "/lock", kFirstSlotTimeout, file_system_);
  while (absl::IsFailedPrecondition(lock.status()) && ++slot < kMaxSlotCount)
    lock = LockFile(fmt::format("{}/lock-{}", directory_, slot), file_system_);
  ZENITH_RETURN_IF_ERROR(lock.status());
  return WriteSlot(slot, manifest);
}

Status TrustStore::WriteSlot(int slot, const VerifiedManifest& manifest) {
  const int first_index = 2 * slot;
  ZENITH_ASSIGN_OR_RETURN(const auto first, LoadFile(GetCopyPath(first_index)));
  ZENITH_ASSIGN_OR_RETURN(const auto second, LoadFile(GetCopyPath(first_index + 1)));
  if (IsNewerRecord(first, manifest) || IsNewerRecord(second, manifest)) return OkStatus();

  ByteWriter writer;
  writer.WriteString(EncodeTrustRecord(manifest));
  std::string content = writer.TakeBytes();
  content.resize((content.size() / kPaddingBytes + 1) * kPaddingBytes);
  if (!first && !second) {
    // The second copy is not synced, to shorten the first mount; the next Save overwrites it first.
    ZENITH_RETURN_IF_ERROR(WriteCopy(first_index + 1, content, false));
    ZENITH_RETURN_IF_ERROR(WriteCopy(first_index, content, true));
  } else {
    const int older_index = IsNewerRecord(second, first) ? 0 : 1;
    ZENITH_RETURN_IF_ERROR(WriteCopy(first_index + older_index, content, true));
    if (!first || !second) ZENITH_RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
    ZENITH_RETURN_IF_ERROR(WriteCopy(first_index + 1 - older_index, content, true));
    if (first && second) return OkStatus();
  }
  ZENITH_RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
  return file_system_.SyncDirectory(GetParentPath(directory_));
}

}  // namespace zenith
