#include "replica/verified_head.h"

#include "base/logging.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxTrustRecordBytes = 256 * kMiB;

// The file holds a trust record while the manifest's chain omits a rotation of the root key.
std::string GetLostRotationPath(const Repository& repository) {
  return repository.state_directory() + "/lost-rotation";
}

// Returns the recorded VerifiedManifest::lost_rotation_chain. A record that is corrupt, or that
// was written under another `trusted_root`, counts as none.
StatusOr<std::vector<std::string>> LoadLostRotation(const Repository& repository,
                                                    const PublicKey& trusted_root) {
  const std::string path = GetLostRotationPath(repository);
  const StatusOr<std::string> bytes =
      ReadFile(repository.file_system(), path, kMaxTrustRecordBytes);
  if (absl::IsNotFound(bytes.status())) return std::vector<std::string>();
  ZENITH_RETURN_IF_ERROR(bytes.status());
  const StatusOr<VerifiedManifest> record = DecodeTrustRecord(*bytes, trusted_root);
  if (record.ok()) return record->lost_rotation_chain;
  LogWarning("ignoring {}: {}", path, record.status());
  return std::vector<std::string>();
}

}  // namespace

StatusOr<VerifiedManifest> VerifyHeadManifest(const Repository& repository,
                                              const RepositoryHead& head,
                                              const PublicKey& trusted_root,
                                              const ObjectLoader& loader) {
  ZENITH_ASSIGN_OR_RETURN(VerifiedManifest verified,
                          VerifyManifest(head.text, trusted_root, nullptr, loader));
  ZENITH_ASSIGN_OR_RETURN(verified.lost_rotation_chain, LoadLostRotation(repository, trusted_root));
  return verified;
}

Status RecordLostRotation(const Repository& repository, const VerifiedManifest& verified) {
  const std::string path = GetLostRotationPath(repository);
  if (!verified.lost_rotation_chain.empty()) {
    return WriteFileDurably(repository.file_system(), path, EncodeTrustRecord(verified));
  }
  const Status status = repository.file_system().RemoveFile(path);
  return absl::IsNotFound(status) ? OkStatus() : status;
}

}  // namespace zenith
