#include "replica/verified_head.h"

#include "base/logging.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxTrustRecordBytes = 256 * kMiB;

// The file holds a trust record while the manifest's chain omits a key change.
std::string GetLostRotationPath(const Repository& repository) {
  return repository.state_directory() + "/lost-rotation";
}

// A record that is corrupt, or that was written under another `trusted_root`, counts as empty.
StatusOr<VerifiedManifest> LoadLostKeyChanges(const Repository& repository,
                                              const PublicKey& trusted_root) {
  const std::string path = GetLostRotationPath(repository);
  const StatusOr<std::string> bytes =
      ReadFile(repository.file_system(), path, kMaxTrustRecordBytes);
  if (absl::IsNotFound(bytes.status())) return VerifiedManifest();
  ZENITH_RETURN_IF_ERROR(bytes.status());
  StatusOr<VerifiedManifest> record = DecodeTrustRecord(*bytes, trusted_root);
  if (record.ok()) return record;
  LogWarning("ignoring {}: {}", path, record.status());
  return VerifiedManifest();
}

}  // namespace

StatusOr<VerifiedManifest> VerifyHeadManifest(const Repository& repository,
                                              const RepositoryHead& head,
                                              const PublicKey& trusted_root,
                                              const ObjectLoader& loader) {
  ZENITH_ASSIGN_OR_RETURN(VerifiedManifest verified,
                          VerifyManifest(head.text, trusted_root, nullptr, loader));
  ZENITH_ASSIGN_OR_RETURN(VerifiedManifest record, LoadLostKeyChanges(repository, trusted_root));
  verified.lost_rotation_chain = std::move(record.lost_rotation_chain);
  verified.lost_revocations = std::move(record.lost_revocations);
  return verified;
}

Status RecordLostKeyChanges(const Repository& repository, const VerifiedManifest& verified) {
  const std::string path = GetLostRotationPath(repository);
  if (verified.HasLostKeyChange()) {
    return WriteFileDurably(repository.file_system(), path, EncodeTrustRecord(verified));
  }
  const Status status = repository.file_system().RemoveFile(path);
  return absl::IsNotFound(status) ? OkStatus() : status;
}

}  // namespace zenith
