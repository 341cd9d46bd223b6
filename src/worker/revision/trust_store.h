// The durable record of the newest manifest that a mount has seen.
#pragma once

#include <optional>
#include <string>

#include "base/file_system.h"
#include "format/trust.h"

namespace zenith {

// True if `left` is present, and `right` is absent or superseded by it.
bool IsNewerRecord(const std::optional<VerifiedManifest>& left,
                   const std::optional<VerifiedManifest>& right);

// The record is kept twice and overwritten in place, one copy at a time. So a crash or one corrupt
// file loses nothing, and a full disk does not keep a worker from adopting revisions. Several
// processes and repositories may share `directory`. A writer locks any free slot of two copies, so
// a stopped one blocks no other. Not thread-safe.
class TrustStore {
 public:
  TrustStore(FileSystem& file_system, std::string directory, PublicKey trusted_root);

  // Returns the newest record that verifies under the trusted root key, if there is one.
  StatusOr<std::optional<VerifiedManifest>> Load() const;

  // Once this succeeds, Load returns `manifest` or a newer one, also after a power loss.
  Status Save(const VerifiedManifest& manifest);

 private:
  std::string GetCopyPath(int copy_index) const;
  // A corrupt or foreign record is std::nullopt; a failure to read is an error.
  StatusOr<std::optional<VerifiedManifest>> LoadFile(const std::string& path) const;
  Status WriteSlot(int slot, const VerifiedManifest& manifest);
  Status WriteCopy(int copy_index, std::string_view content, bool should_sync);

  FileSystem& file_system_;
  const std::string directory_;
  const PublicKey trusted_root_;
};

}  // namespace zenith
