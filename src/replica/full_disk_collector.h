// Garbage collection on request at a replica or standby. Such a server learns of an expiry by
// adopting a manifest, for which a full disk has no space.
#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <stop_token>
#include <string>

#include "replica/collect_messages.h"
#include "replica/repository_service.h"
#include "replica/synchronizer.h"

namespace zenith {

// The arguments must outlive it. Thread-safe.
class FullDiskCollector {
 public:
  FullDiskCollector(Repository* repository, Synchronizer* synchronizer, RepositoryService* service,
                    HttpClient* http, std::stop_token stop_token);

  // If the disk is full and `options` has no grace period, this also deletes the revisions that the
  // next manifest at one of `source_urls` has expired. `service` then withholds the stored
  // manifest.
  StatusOr<CollectReport> CollectGarbage(const CollectOptions& options,
                                         std::span<const std::string> source_urls);

  // Call after each commit of `synchronizer`. It also notifies `service`.
  void HandleNewHead();

 private:
  // Returns nullopt unless `url` has a newer manifest in which revisions of the head have expired,
  // and the head stays the same.
  std::optional<StatusOr<CollectReport>> CollectExpiredAt(const std::string& url);

  Repository& repository_;
  Synchronizer& synchronizer_;
  RepositoryService& service_;
  HttpClient& http_;
  const std::stop_token stop_token_;
  // The file marks a server that has deleted the expired revisions of its manifest.
  const std::string reduced_head_path_ = repository_.state_directory() + "/reduced-head";
  std::atomic<bool> has_reduced_head_ =
      !absl::IsNotFound(repository_.file_system().GetFileInfo(reduced_head_path_).status());
};

}  // namespace zenith
