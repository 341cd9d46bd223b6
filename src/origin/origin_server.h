// A running origin: the repository, its recovery, the publish protocol and the HTTP server.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "http/server.h"
#include "origin/publish_service.h"
#include "replica/replica_collector.h"

namespace zenith {

class GridService;
class TraceLearner;

struct OriginOptions {
  std::string directory;
  HostPort listen_address{"127.0.0.1", 0};
  std::vector<std::string> signing_key_paths;
  std::vector<std::string> replica_urls;  // Normalized.
  // Empty: each kReplicaPublicKeyFileName that exists beside one of `signing_key_paths`.
  std::vector<std::string> replica_key_paths;
  // See ReplicationOptions.
  bool allow_unverified_replicas = false;
  std::optional<PublicKey> trusted_root;
  bool force_recovery = false;
  bool allow_replica_removal = false;
  std::optional<uint64_t> accepted_revision;
  bool is_standby = false;
  bool is_promoted = false;
  Duration takeover_timeout = replication::kDefaultTakeoverTimeout;
  bool was_demoted = false;
  std::vector<std::string> upstream_urls;  // Normalized.
  // Where the replicas reach it after a takeover. Empty: the address on which it
  // listens, with the machine's name in place of a wildcard.
  std::string url;
  // Starts even if the key list names none of the signing keys, to receive a list that does.
  bool allow_unlisted_key = false;
  // For new manifests. Unset keeps the lifetime of the current one.
  std::optional<uint64_t> lifetime_seconds;
  // An access trace expires this long after its last report.
  Duration trace_lifetime = std::chrono::days(30);
};

class OriginServer {
 public:
  // Serves reads once this returns, and publishes once it has recovered from the replicas.
  // `file_system` must outlive the server.
  static StatusOr<std::unique_ptr<OriginServer>> Start(FileSystem& file_system,
                                                       const OriginOptions& options);

  // Finishes the requests in progress and makes the uploads durable, so that their publishes can
  // continue after a restart.
  ~OriginServer();

  std::string url() const { return http_server_->url(); }

  // Whether a standby has replaced this origin. A new server with `was_demoted` should then replace
  // this one, whose sessions and caches may name revisions that are lost.
  bool IsDemoted() const { return replication_->IsDemoted(); }

 private:
  explicit OriginServer(const OriginOptions& options);

  Status OpenRepository(FileSystem& file_system, const OriginOptions& options);
  Status StartReplication(const OriginOptions& options);
  void StartStandbyCollector();
  Status StartHttpServer(const OriginOptions& options);
  StatusOr<std::string> SignCopyRequest(std::string_view payload);
  HttpResponse HandlePublishRequest(const HttpRequest& request);

  // Each member uses those above it.
  SigningKeys signing_keys_;
  std::unique_ptr<Repository> repository_;
  std::unique_ptr<ContentIndex> index_;
  std::unique_ptr<Committer> committer_;
  std::unique_ptr<Replication> replication_;
  std::stop_source stop_source_;
  std::unique_ptr<ReplicaCollector> standby_collector_;
  std::unique_ptr<TraceLearner> traces_;
  std::unique_ptr<GridService> grid_;
  std::unique_ptr<HttpClient> http_client_;
  std::unique_ptr<PublishService> publish_service_;
  std::unique_ptr<HttpServer> http_server_;
  std::jthread purge_list_thread_;
};

}  // namespace zenith
