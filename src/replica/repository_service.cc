#include "replica/repository_service.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/metrics.h"
#include "http/manifest_evidence.h"
#include "replica/status_signature.h"
#include "replica/tuning.h"

namespace zenith {
namespace {

// Sends only `ranges` of `body` if it holds them all.
void SendObject(const HttpHeaders& headers, const RangeList& ranges, const HttpBody& body,
                const HttpResponder& responder) {
  static Counter& object_count = GetCounter("zenith_served_objects_total", "Objects served.");
  static Counter& byte_count = GetCounter("zenith_served_bytes_total", "Bytes of objects served.");
  HttpResponse response = ranges.empty() || ranges.back().GetEndOffset() > body.size()
                              ? MakeObjectResponse(headers, body)
                              : MakePartResponse(headers, body.Select(ranges));
  if (const auto purge_revision = headers.GetNumber(kPurgeRevisionHeader))
    response.headers.Add(kPurgeRevisionHeader, std::to_string(*purge_revision));
  object_count.Increment();
  byte_count.Increment(static_cast<double>(response.body.size()));
  responder.Send(std::move(response));
}

StatusOr<HttpBody> OpenObjectBody(ObjectStore& objects, const Hash& hash) {
  ZENITH_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, objects.OpenObject(hash));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  return HttpBody::FromDescriptor(file->descriptor(), {0, size}, file);
}

// Names no local path.
HttpResponse MakeObjectErrorResponse(const ObjectStore& objects, const Hash& hash,
                                     const Status& error) {
  // Other nodes take kNotFound and kDataLoss as proof that this node has no copy.
  if (!IsAbsentOrCorrupt(error)) {
    return MakeErrorResponse({StatusCode::kInternal, fmt::format("cannot read object {}", hash)});
  }
  HttpResponse response = MakeErrorResponse(absl::IsNotFound(error) || objects.IsIrreparable(hash)
                                                ? NotFoundError("no object {}", hash)
                                                : DataLossError("object {} is corrupt here", hash));
  if (objects.IsIrreparable(hash)) response.headers.Add(kIrreparableHeader, "1");
  return response;
}

// See ManifestEvidence.
uint64_t GetQuorumSize(const NodeStatus& status) {
  if (!status.error.empty()) return 0;
  // An origin with replicas may have been replaced without knowing it.
  if (status.role == kOriginRole) return status.replica_urls.empty() ? 1 : 0;
  return status.is_voter && !status.is_list_changing ? status.replica_urls.size() / 2 + 1 : 0;
}

std::string ComputeListId(std::vector<std::string> replica_urls) {
  std::ranges::sort(replica_urls);
  const Hash hash = ComputeHash(fmt::format("{}", fmt::join(replica_urls, "\n")));
  return fmt::format("{:016x}", hash.GetPrefix());
}

}  // namespace

std::string ComputeManifestDigest(std::string_view nonce, std::string_view role,
                                  std::string_view manifest_text) {
  return ComputeHash(fmt::format("{}\n{}\n{}", nonce, role, manifest_text)).ToHex();
}

RepositoryService::RepositoryService(Repository* repository, ObjectRepairer* repairer,
                                     std::string_view role, std::string instance,
                                     std::function<bool()> is_serving,
                                     std::function<void(NodeStatus&)> add_status,
                                     std::function<std::optional<PrivateKey>()> get_status_key)
    : repository_(*repository),
      repairer_(*repairer),
      role_(role),
      instance_(std::move(instance)),
      is_serving_(std::move(is_serving)),
      add_status_(std::move(add_status)),
      get_status_key_(std::move(get_status_key)),
      object_pool_("serve", replica_tuning::kObjectThreadCount) {
  NotifyHeadChanged();
}

void RepositoryService::HandleRequest(const HttpRequest& request, const HttpResponder& responder) {
  const std::optional<ObjectUrlPath> object_path = ParseObjectUrlPath(request.path);
  const bool is_object = object_path && object_path->prefix.empty();
  if (!is_object && request.path != kManifestUrlPath && request.path != kStatusUrlPath &&
      request.path != kTimestampUrlPath) {
    return responder.Send(MakeErrorResponse(NotFoundError("no such path {}", Quote(request.path))));
  }
  if (request.method != "GET") {
    HttpResponse response = MakeTextResponse(405, "only GET and HEAD are allowed");
    response.headers.Add("Allow", "GET, HEAD");
    return responder.Send(std::move(response));
  }
  if (request.path == kTimestampUrlPath) return responder.Send(timestamps_.BuildResponse());
  if (!is_object) {
    const std::string nonce(request.GetQueryParameter(kNonceParameter).value_or(""));
    return RespondOrWait(request, {responder, request.path == kStatusUrlPath, nonce});
  }
  const auto serve = [this, hash = object_path->hash, headers = request.headers,
                      ranges = ParseRangeQuery(request),
                      responder] { ServeObject(hash, headers, ranges, responder); };
  if (!object_pool_.TrySubmit(serve)) {
    responder.Send(MakeErrorResponse(UnavailableError("too many requests are queued")));
  }
}

void RepositoryService::WithholdManifest(std::string manifest_text) {
  const MutexLock lock(withheld_mutex_);
  withheld_manifest_ = std::move(manifest_text);
}

Status RepositoryService::CheckHeadIsComplete() const {
  const auto head = repository_.GetHead();
  if (const MutexLock lock(withheld_mutex_); head != nullptr && head->text == withheld_manifest_) {
    return UnavailableError("gc has deleted expired revisions; waiting for the next manifest");
  }
  if (role_ == kOriginRole || !repository_.objects().HasPendingRepair()) return OkStatus();
  return UnavailableError("waiting for a source of {} absent or corrupt objects",
                          repository_.objects().GetCorruptCount());
}

void RepositoryService::UpdateServingGauge() const {
  static Gauge& serving = GetGauge("zenith_repository_serving", "1 if the manifest is served.");
  serving.Set(is_serving_() && CheckHeadIsComplete().ok() ? 1 : 0);
}

void RepositoryService::NotifyHeadChanged() {
  static Gauge& publish_time = GetGauge("zenith_repository_publish_timestamp_seconds",
                                        "When the stored revision was published.");
  MutexLock lock(mutex_);
  if (const auto head = repository_.GetHead()) {
    GetGauge("zenith_repository_revision", "The stored revision.",
             {{"repository", head->manifest.repository_name}})
        .Set(static_cast<double>(head->manifest.revision));
    publish_time.Set(static_cast<double>(head->manifest.publish_unix_seconds));
  }
  UpdateServingGauge();
  const std::map<uint64_t, Waiter> waiters = std::exchange(waiters_, {});
  lock.unlock();
  for (const auto& [id, waiter] : waiters) RespondToWaiter(waiter);
}

NodeStatus RepositoryService::GetStatus() const {
  NodeStatus status;
  status.role = role_;
  status.instance = instance_;
  status.unix_seconds = GetUnixSeconds();
  status.corrupt_object_count = repository_.objects().GetCorruptCount();
  status.purge_revision = purge_sweeper_.GetCompletedRevision();
  if (const auto head = repository_.GetHead()) {
    status.revision = head->manifest.revision;
    status.manifest = head->text;
    status.repository = head->identity;
  }
  add_status_(status);
  // It stays a voter, since a recovering origin may be the only source of the object.
  status.is_serving &= CheckHeadIsComplete().ok();
  return status;
}

HttpResponse RepositoryService::BuildManifestResponse(std::string_view nonce) const {
  if (!is_serving_()) {
    return MakeErrorResponse(UnavailableError("this {} has not caught up since its start", role_));
  }
  if (const Status status = CheckHeadIsComplete(); !status.ok()) return MakeErrorResponse(status);
  // Read before the head, which must include all that made this node a voter.
  const NodeStatus status = GetStatus();
  const auto head = repository_.GetHead();
  HttpResponse response = MakeManifestResponse(
      HttpBody::FromString(head->text), std::chrono::seconds(head->manifest.lifetime_seconds));
  response.headers.Add(kRoleHeader, role_);
  if (head->manifest.purge_revision > 0)
    response.headers.Add(kPurgeRevisionHeader, std::to_string(status.purge_revision));
  AddManifestEvidence({timestamps_.GetTimestamp(), GetQuorumSize(status), instance_,
                       ComputeListId(status.replica_urls)},
                      response.headers);
  if (!nonce.empty()) {
    response.headers.Add(kDigestHeader, ComputeManifestDigest(nonce, role_, head->text));
  }
  return response;
}

HttpResponse RepositoryService::BuildStatusResponse(std::string_view nonce) const {
  HttpResponse response = MakeJsonResponse(200, EncodeNodeStatus(GetStatus(), nonce));
  if (const auto key = get_status_key_(); key && !nonce.empty()) {
    response.headers.Add(kStatusSignatureHeader, SignStatus(*key, nonce, response.body.bytes()));
  }
  return response;
}

void RepositoryService::RespondToWaiter(const Waiter& waiter) const {
  waiter.responder.Send(waiter.is_status_request ? BuildStatusResponse(waiter.nonce)
                                                 : BuildManifestResponse(waiter.nonce));
}

void RepositoryService::RespondOrWait(const HttpRequest& request, const Waiter& waiter) {
  const std::optional<LongPoll> poll = ParseLongPoll(request);
  MutexLock lock(mutex_);
  if (!poll || !is_serving_() || repository_.GetHead()->manifest.revision > poll->after_revision) {
    lock.unlock();
    return RespondToWaiter(waiter);
  }
  const uint64_t id = next_waiter_id_++;
  waiters_.emplace(id, waiter);
  lock.unlock();
  waiter.responder.CallAfter(poll->wait, [this, id] {
    MutexLock timeout_lock(mutex_);
    const auto expired = waiters_.extract(id);
    timeout_lock.unlock();
    if (expired) RespondToWaiter(expired.mapped());
  });
}

StatusOr<HttpBody> RepositoryService::OpenVerifiedObject(const Hash& hash, bool must_verify) {
  ObjectStore& objects = repository_.objects();
  ZENITH_RETURN_IF_ERROR(
      objects.Verify(hash, must_verify ? Duration(0) : replica_tuning::kVerificationLifetime));
  return OpenObjectBody(objects, hash);
}

void RepositoryService::ServeObject(const Hash& hash, const HttpHeaders& headers,
                                    const RangeList& ranges, const HttpResponder& responder) {
  const auto head = repository_.GetHead();
  const auto head_revision = head ? std::optional(head->manifest.revision) : std::nullopt;
  const auto after_revision = ParseUint64(headers.Get(kAfterRevisionHeader).value_or(""));
  if (after_revision && head_revision <= after_revision) {
    return responder.Send(
        MakeErrorResponse(NotFoundError("no revision above {} is stored", *after_revision)));
  }
  if (const auto purge_revision = headers.GetNumber(kPurgeRevisionHeader);
      purge_revision && purge_sweeper_.GetCompletedRevision() < *purge_revision) {
    return responder.Send(MakeErrorResponse(
        UnavailableError("the purge of revision {} is not complete", *purge_revision)));
  }
  const StatusOr<HttpBody> body =
      OpenVerifiedObject(hash, headers.GetCacheDirective("no-cache").has_value());
  if (body.ok()) return SendObject(headers, ranges, *body, responder);
  if (headers.Contains(kRepairHeader) || IsPurged(repository_, hash)) {
    return responder.Send(MakeObjectErrorResponse(repository_.objects(), hash, body.status()));
  }
  // The download may outlive this service, but not the repository.
  const auto respond = [&objects = repository_.objects(), hash, headers, ranges, responder,
                        error = body.status()](const StatusOr<HttpBody>& download) {
    // A sync or another repair may have stored the object meanwhile.
    const bool is_stored = !download.ok() && !objects.IsCorrupt(hash) && objects.Verify(hash).ok();
    const StatusOr<HttpBody> result = is_stored ? OpenObjectBody(objects, hash) : download;
    if (result.ok()) return SendObject(headers, ranges, *result, responder);
    responder.Send(MakeObjectErrorResponse(objects, hash, error));
  };
  repairer_.StartDownload(hash, head_revision, respond);
}

}  // namespace zenith
