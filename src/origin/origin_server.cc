#include "origin/origin_server.h"

#include <algorithm>
#include <future>

#include "base/logging.h"
#include "base/metrics.h"
#include "base/process.h"
#include "grid/grid_service.h"
#include "origin/purge/purge_list_restorer.h"
#include "origin/traces/trace_learner.h"
#include "origin/tuning.h"
#include "replica/record_file.h"
#include "replica/signed_message.h"
#include "replica/status_signature.h"
#include "replication/copy_request.h"

namespace zenith {
namespace {

// HttpClient cuts the body of an error at 4 KiB, which would invalidate its checksum.
constexpr size_t kMaxErrorMessageBytes = 3000;

// Catches a wrong --key at the start instead of at the first publish.
Status CheckSigningKeys(SigningKeys& signing_keys, const KeyList& key_list,
                        const OriginOptions& options) {
  for (const PrivateKey& key : signing_keys.GetKeys()) {
    if (key_list.HasSigningKey(key.public_key())) continue;
    if (const auto principal = AuthenticateSigner(key_list, key.public_key()); principal.ok()) {
      return InvalidArgumentError("--key names {}, but the origin needs a signing key",
                                  principal->IsPublisher() ? "a publisher key" : "the root key");
    }
  }
  const Status status = signing_keys.SelectKey(key_list).status();
  // The replicas may have a newer key list than this disk.
  if (options.replica_urls.empty() && !options.allow_unlisted_key) return status;
  if (!status.ok()) LogWarning("{}", status);
  return OkStatus();
}

// Returns the listed keys, and then the others, the newest first. A session that began before a
// rotation knows only the former key.
std::vector<PrivateKey> ListResponseKeys(const SigningKeys& signing_keys,
                                         const RepositoryHead* head) {
  std::vector<PrivateKey> keys = signing_keys.GetKeys();
  std::ranges::reverse(keys);
  std::stable_partition(keys.begin(), keys.end(), [head](const PrivateKey& key) {
    return head != nullptr && head->key_list.HasSigningKey(key.public_key());
  });
  return keys;
}

StatusOr<std::vector<PublicKey>> LoadReplicaKeys(const OriginOptions& options) {
  const bool is_default = options.replica_key_paths.empty();
  std::vector<PublicKey> keys;
  for (const std::string& path :
       is_default ? options.signing_key_paths : options.replica_key_paths) {
    StatusOr<PublicKey> key =
        PublicKey::Load(is_default ? GetParentPath(path) + "/" + kReplicaPublicKeyFileName : path);
    if (is_default && absl::IsNotFound(key.status())) continue;
    ZENITH_ASSIGN_OR_RETURN(keys.emplace_back(), std::move(key));
  }
  return keys;
}

Status CheckStandbyOptions(const OriginOptions& options) {
  if (options.takeover_timeout < replication::kMinTakeoverTimeout ||
      options.takeover_timeout > replication::kMaxOriginSilence) {
    return InvalidArgumentError("--takeover-timeout must be from {}s to {}s",
                                ToSeconds(replication::kMinTakeoverTimeout),
                                ToSeconds(replication::kMaxOriginSilence));
  }
  if (options.is_standby && options.replica_urls.empty()) {
    return InvalidArgumentError(
        "--standby needs the origin's --replica options, because those replicas decide on a "
        "takeover");
  }
  if (options.is_standby && options.force_recovery) {
    return InvalidArgumentError(
        "a standby never forces a recovery; remove --standby or --force-recovery");
  }
  if (options.is_standby && options.is_promoted) {
    return InvalidArgumentError("--promote ends a server's role as a standby; remove --standby");
  }
  return OkStatus();
}

StatusOr<std::string> MakeDefaultUrl(HostPort address, const std::string& server_url) {
  ZENITH_ASSIGN_OR_RETURN(const Url url, ParseUrl(server_url));
  address.port = url.authority.port;
  if (address.host.empty() || address.host == "0.0.0.0" || address.host == "::") {
    address.host = GetHostName();
  }
  return NormalizeUrl(address.ToString());
}

}  // namespace

StatusOr<std::unique_ptr<OriginServer>> OriginServer::Start(FileSystem& file_system,
                                                            const OriginOptions& options) {
  ZENITH_RETURN_IF_ERROR(CheckStandbyOptions(options));
  std::unique_ptr<OriginServer> server(new OriginServer(options));
  ZENITH_RETURN_IF_ERROR(server->OpenRepository(file_system, options));
  const bool is_intact = IsDirectoryIntact(*server->repository_) && !options.was_demoted;
  ZENITH_RETURN_IF_ERROR(server->StartReplication(options));
  server->StartStandbyCollector();
  server->traces_ = std::make_unique<TraceLearner>(
      *server->repository_, options.trace_lifetime,
      is_intact ? std::vector<std::string>() : options.replica_urls,
      [&replication = *server->replication_] { return replication.CheckReady().ok(); });
  server->grid_ = std::make_unique<GridService>(
      file_system, server->repository_->state_directory() + "/sites",
      [&self = *server]() -> StatusOr<Manifest> {
        ZENITH_RETURN_IF_ERROR(self.replication_->CheckReady());
        return self.repository_->GetHead()->manifest;
      },
      [&objects = server->repository_->objects()](const ObjectRef& object) {
        return objects.Get(object);
      },
      std::bind_front(&TraceLearner::FindBundle, server->traces_.get()));
  ZENITH_ASSIGN_OR_RETURN(server->http_client_, HttpClient::Create());
  const CopyTargets copy_targets{options.replica_urls, server->http_client_.get(),
                                 std::bind_front(&OriginServer::SignCopyRequest, server.get())};
  server->publish_service_ = std::make_unique<PublishService>(
      PublishService::Dependencies{*server->repository_, *server->index_, *server->committer_,
                                   *server->replication_, *server->traces_, copy_targets});
  ZENITH_RETURN_IF_ERROR(server->StartHttpServer(options));
  ZENITH_ASSIGN_OR_RETURN(
      std::string url, options.url.empty() ? MakeDefaultUrl(options.listen_address, server->url())
                                           : NormalizeUrl(options.url));
  server->replication_->SetUrl(std::move(url));
  server->purge_list_thread_ = std::jthread([&self = *server](const std::stop_token& stop_token) {
    CommitDroppedPurgeList(
        *self.repository_, [&] { return self.replication_->CheckReady(); },
        [&] { return self.committer_->CommitEmptyRevision(); }, stop_token);
  });
  return server;
}

OriginServer::OriginServer(const OriginOptions& options)
    : signing_keys_(options.signing_key_paths) {}

OriginServer::~OriginServer() {
  stop_source_.request_stop();
  if (replication_ != nullptr) replication_->Stop();
  if (http_server_ == nullptr) return;
  http_server_->Stop();
  ObjectStore& objects = repository_->objects();
  if (const Status status = objects.Sync(objects.GetLostObjectCount()); !status.ok()) {
    LogWarning("uploads of unfinished publishes may be lost: {}", status);
  }
}

Status OriginServer::OpenRepository(FileSystem& file_system, const OriginOptions& options) {
  for (const std::string& path : options.signing_key_paths) {
    ZENITH_RETURN_IF_ERROR(CheckKeyIsNotServed(path, options.directory));
  }
  ZENITH_RETURN_IF_ERROR(signing_keys_.LoadFiles());
  if (options.replica_urls.empty() &&
      absl::IsNotFound(file_system.GetFileInfo(GetManifestPath(options.directory)).status())) {
    return FailedPreconditionError(
        "{} holds no repository: create one with `zenith init`, or give --replica to recover it",
        Quote(options.directory));
  }
  ZENITH_ASSIGN_OR_RETURN(repository_, Repository::Open(&file_system, options.directory));
  if (const auto head = repository_->GetHead()) {
    ZENITH_RETURN_IF_ERROR(CheckSigningKeys(signing_keys_, head->key_list, options));
  }
  // Before the index exists, which would make an old mirror's directory look like an origin's.
  replication::NodeRecord record = MigrateNodeRecord(*repository_);
  if (options.is_promoted && !options.was_demoted) {
    record.standby_cause = replication::StandbyCause::kOption;
    ZENITH_RETURN_IF_ERROR(WriteNodeRecord(*repository_, record));
  }
  ZENITH_ASSIGN_OR_RETURN(
      index_, ContentIndex::Open(file_system, repository_->state_directory() + "/index"));
  return OkStatus();
}

Status OriginServer::StartReplication(const OriginOptions& options) {
  ReplicationOptions replication_options;
  replication_options.replica_urls = options.replica_urls;
  ZENITH_ASSIGN_OR_RETURN(replication_options.replica_keys, LoadReplicaKeys(options));
  replication_options.allow_unverified_replicas = options.allow_unverified_replicas;
  replication_options.get_signing_keys = [this] {
    signing_keys_.LoadFiles().IgnoreError();
    return signing_keys_.GetKeys();
  };
  replication_options.get_loaded_signing_keys = [this] { return signing_keys_.GetKeys(); };
  replication_options.trusted_root = options.trusted_root;
  replication_options.force_recovery = options.force_recovery;
  replication_options.allow_replica_removal = options.allow_replica_removal;
  replication_options.accepted_revision = options.accepted_revision;
  replication_options.is_standby = options.is_standby;
  replication_options.takeover_timeout = options.takeover_timeout;
  replication_options.was_demoted = options.was_demoted;
  replication_options.upstream_urls = options.upstream_urls;
  std::promise<Replication*> started;
  committer_ = std::make_unique<Committer>(*repository_, signing_keys_, started.get_future(),
                                           options.lifetime_seconds);
  replication_options.commit_empty_revision = [this] { return committer_->CommitEmptyRevision(); };
  ZENITH_ASSIGN_OR_RETURN(replication_,
                          Replication::Start(repository_.get(), std::move(replication_options)));
  started.set_value(replication_.get());
  return OkStatus();
}

// A standby follows the expiry of revisions, but `zenith gc` sweeps only the origin.
void OriginServer::StartStandbyCollector() {
  if (!replication_->IsStandby()) return;
  standby_collector_ = std::make_unique<ReplicaCollector>(
      repository_.get(), origin_tuning::kStandbyGcInterval, kDefaultGracePeriod,
      [this] { return replication_->IsStandby() && repository_->GetHead() != nullptr; },
      std::bind_front(&Replication::CollectGarbage, replication_.get()), stop_source_.get_token());
}

Status OriginServer::StartHttpServer(const OriginOptions& options) {
  HttpServerOptions http_options;
  http_options.listen_address = options.listen_address;
  http_options.max_body_bytes = kMaxPublishRequestBytes;
  http_options.max_total_body_bytes = 512 * kMiB;
  http_options.congestion_control = kWanCongestionControl;
  http_options.check_health = [this] { return replication_->CheckReady(); };
  HttpHandler handler = [this, handle_publish = MakeBlockingHandler(
                                   std::bind_front(&OriginServer::HandlePublishRequest, this),
                                   origin_tuning::kPublishThreadCount)](HttpRequest request,
                                                                        HttpResponder responder) {
    if (request.method == "POST" && request.path == kPublishUrlPath) {
      handle_publish(std::move(request), std::move(responder));
    } else if (request.path == kCollectUrlPath && replication_->IsStandby()) {
      standby_collector_->HandleRequest(request, responder);
    } else if (!traces_->TryHandleRequest(request, responder) &&
               !grid_->TryHandleRequest(request, responder)) {
      replication_->HandleRequest(std::move(request), std::move(responder));
    }
  };
  ZENITH_ASSIGN_OR_RETURN(http_server_,
                          HttpServer::Start(std::move(http_options), std::move(handler)));
  return OkStatus();
}

StatusOr<std::string> OriginServer::SignCopyRequest(std::string_view payload) {
  ZENITH_ASSIGN_OR_RETURN(const PrivateKey key,
                          signing_keys_.SelectKey(repository_->GetHead()->key_list));
  return EncodeSignedMessage(kCopyMessageType, payload, key);
}

HttpResponse OriginServer::HandlePublishRequest(const HttpRequest& request) {
  StatusOr<std::string> reply = publish_service_->HandleRequest(request.body, request.headers);
  const StatusCode code = reply.status().code();
  GetCounter("zenith_origin_publish_requests_total", "Requests of the publish protocol.",
             {{"result", absl::StatusCodeToString(code)}})
      .Increment();
  HttpResponse response;
  if (reply.ok()) {
    response.headers.Add("Cache-Control", "no-store");
    response.body = HttpBody::FromString(*std::move(reply));
  } else {
    // Clients retry these, twice a second for as long as a recovery lasts.
    const bool is_transient = code == StatusCode::kUnavailable || code == kUnknownSessionCode;
    const std::string line = fmt::format("refused a publish request from {}: {}",
                                         request.client_address, reply.status());
    if (is_transient) {
      LogDebug("{}", line);
    } else {
      LogWarning("{}", line);
    }
    response = MakeErrorResponse({code, reply.status().message().substr(0, kMaxErrorMessageBytes)});
  }
  const std::string checksum = ComputeResponseChecksum(request.body, code, response.body.bytes());
  response.headers.Add(kResponseChecksumHeader, checksum);
  response.headers.Add(kResponseSignatureHeader,
                       SignResponse(ComputeRequestHash(request.body), checksum,
                                    ListResponseKeys(signing_keys_, repository_->GetHead().get())));
  return response;
}

}  // namespace zenith
