// The newest published replicas that a worker, proxy or mirror has accepted.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "format/trust.h"

namespace zenith {

// Returns the URLs of `configured_urls` that `published` does not remove, and then its own.
std::vector<std::string> SelectReplicaUrls(std::vector<std::string> configured_urls,
                                           const PublishedReplicas& published);

// A restored origin can sign a newer manifest whose key list has older replicas. So they are stored
// apart from the node's manifest, and only replaced by those of a serial that is at least as high.
// Not thread-safe.
class PublishedReplicaStore {
 public:
  PublishedReplicaStore(FileSystem& file_system, std::string directory,
                        const PublicKey& trusted_root)
      : file_system_(file_system), directory_(std::move(directory)), trusted_root_(trusted_root) {}

  // Ignores a file that is unreadable, corrupt, or not signed under the trusted root key.
  void Load();
  // `verified` is the node's newest manifest. Does I/O only if its key list is new, or if the last
  // write has failed, which is logged.
  void OfferManifest(const VerifiedManifest& verified);

  // Like OfferManifest, but leaves the I/O to the caller. Returns the write, which may run on any
  // thread while this store exists, or null if none is needed.
  std::function<Status()> OfferManifestAndPrepareWrite(const VerifiedManifest& verified);

  // The URLs are normalized.
  const PublishedReplicas& replicas() const { return replicas_; }
  // A manifest with the latest key list, or null.
  const VerifiedManifest* manifest() const { return manifest_ ? &*manifest_ : nullptr; }

 private:
  // `earlier_urls` count as removed unless the list publishes them.
  void OfferKeyList(std::string_view bytes, const std::vector<std::string>& earlier_urls = {});
  std::string EncodeFile(const VerifiedManifest& verified) const;
  Status WriteFiles(const std::string& content) const;

  FileSystem& file_system_;
  const std::string directory_;
  const PublicKey trusted_root_;
  std::optional<VerifiedManifest> manifest_;
  std::string key_list_;  // The one that holds `replicas_`, as stored.
  PublishedReplicas replicas_;
  bool needs_write_ = false;
};

}  // namespace zenith
