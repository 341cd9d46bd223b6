#include "publish/origin_connection.h"

#include <algorithm>

#include "format/trace.h"
#include "http/protocol.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

using std::chrono::milliseconds;

// True unless `code` proves that the request had no effect. The origin refuses a request that the
// HTTP library has sent twice with kUnavailable, after it has executed the first copy.
bool IsOutcomeUnknown(StatusCode code) {
  return code == StatusCode::kUnavailable || code == StatusCode::kDeadlineExceeded ||
         code == StatusCode::kUnknown;
}

}  // namespace

bool IsTransient(const Status& status) {
  return IsOutcomeUnknown(status.code()) || status.code() == kUnknownSessionCode;
}

StatusOr<std::unique_ptr<OriginConnection>> OriginConnection::Open(OriginClientOptions options,
                                                                   const PrivateKey& key) {
  if (options.command == nullptr) options.command = std::make_shared<CommandState>();
  CommandState& command = *options.command;
  ZENITH_ASSIGN_OR_RETURN(
      auto origins, OriginSelector::Create(options.url, options.stop_token, command.origin_rank));
  if (!options.publish_id.empty()) ZENITH_RETURN_IF_ERROR(ValidatePublishId(options.publish_id));
  ZENITH_ASSIGN_OR_RETURN(std::unique_ptr<HttpClient> http, HttpClient::Create());
  auto connection = std::make_unique<OriginConnection>(std::move(options), key, std::move(http),
                                                       std::move(origins));
  ZENITH_RETURN_IF_ERROR(connection->Connect());
  const uint64_t revision = connection->base_manifest_.revision;
  command.start_revision = connection->start_revision_ = command.start_revision.value_or(revision);
  command.content_revision = connection->content_revision_ =
      command.content_revision.value_or(revision);
  command.publish_id = connection->publish_id_;
  return connection;
}

OriginConnection::OriginConnection(OriginClientOptions options, PrivateKey key,
                                   std::unique_ptr<HttpClient> http,
                                   std::unique_ptr<OriginSelector> origins)
    : options_(std::move(options)),
      publish_id_(options_.publish_id.empty() ? EncodeHex(GenerateRandomBytes(16))
                                              : options_.publish_id),
      key_(std::move(key)),
      http_(std::move(http)),
      origins_(std::move(origins)),
      authenticator_(options_.trust, origins_->first_url(), key_.public_key()) {}

OriginConnection::~OriginConnection() {
  EndSession();
  uint64_t& rank = options_.command->origin_rank;
  rank = std::max(rank, origins_->GetHighestRank());
}

StatusOr<std::unique_ptr<OriginConnection>> OriginConnection::OpenSecondConnection() const {
  OriginClientOptions options = options_;
  options.publish_id.clear();
  options.command = std::make_shared<CommandState>();
  options.command->origin_rank =
      std::max(options_.command->origin_rank, origins_->GetHighestRank());
  return Open(std::move(options), key_);
}

Status OriginConnection::Connect() {
  return Retry(options_.retry_timeout, [this] { return EnsureSession().status(); });
}

void OriginConnection::EndSession() {
  const MutexLock lock(mutex_);
  if (session_id_.empty()) return;
  HttpClientRequest request =
      MakeHttpRequest(RequestType::kAbort, std::exchange(session_id_, ""), "", {});
  request.url.insert(0, GetUrl());
  request.total_timeout = kAbortTimeout;
  http_->Send(std::move(request)).IgnoreError();  // The session also expires by itself.
}

StatusOr<std::string> OriginConnection::GetObject(const ObjectRef& object) {
  const HttpClientRequest request{.url = MakeObjectUrlPath(object.hash),
                                  .max_response_bytes = object.size};
  std::string bytes;
  ZENITH_RETURN_IF_ERROR(Retry(options_.retry_timeout, [&]() -> Status {
    ZENITH_ASSIGN_OR_RETURN(bytes, GetBody(request));
    const Status status = VerifyObject(object, bytes);
    return status.ok() ? status : UnavailableError("{}{}: {}", GetUrl(), request.url, status);
  }));
  return bytes;
}

StatusOr<std::string> OriginConnection::GetObjectRange(const ObjectRef& object, uint64_t offset,
                                                       uint64_t size) {
  HttpClientRequest request;
  request.url = MakeObjectUrlPath(object.hash);
  request.range = {offset, size};
  request.max_response_bytes = object.size;
  std::string bytes;
  ZENITH_RETURN_IF_ERROR(Retry(options_.retry_timeout, [&]() -> Status {
    ZENITH_ASSIGN_OR_RETURN(bytes, GetBody(request));
    return OkStatus();
  }));
  if (bytes.size() == size) return bytes;
  // A reverse proxy may ignore the range.
  if (bytes.size() == object.size) return bytes.substr(offset, size);
  return DataLossError("{}{}: received {} bytes, expected {}", GetUrl(), request.url, bytes.size(),
                       size);
}

StatusOr<std::string> OriginConnection::GetDocument(std::string_view url_path) {
  return GetBody({.url = std::string(url_path), .max_response_bytes = kMaxTraceMessageBytes});
}

StatusOr<std::string> OriginConnection::Call(RequestType type, std::string_view message,
                                             std::span<const UploadObject> objects,
                                             const std::function<Status()>& check_session) {
  StatusOr<std::string> reply;
  ZENITH_RETURN_IF_ERROR(Retry(options_.retry_timeout, [&]() -> Status {
    ZENITH_ASSIGN_OR_RETURN(const std::string session_id, EnsureSession());
    if (check_session) ZENITH_RETURN_IF_ERROR(check_session());
    reply = Send(MakeHttpRequest(type, session_id, message, objects));
    if (reply.status().code() == kUnknownSessionCode) InvalidateSession(session_id);
    return reply.status();
  }));
  return reply;
}

Status OriginConnection::Retry(Duration timeout, const std::function<Status()>& attempt) {
  std::optional<MonotonicTime> first_failure_time;
  for (milliseconds delay = kFirstOriginRetryDelay;;
       delay = std::min(2 * delay, kMaxOriginRetryDelay)) {
    Status status = attempt();
    if (!IsTransient(status)) return status;
    if (!first_failure_time) first_failure_time = GetMonotonicTime();
    const Duration limit = has_responded_ ? timeout : std::min(timeout, kFirstContactTimeout);
    if (GetMonotonicTime() + delay - *first_failure_time > limit) return status;
    if (!SleepUnlessStopped(delay, options_.stop_token)) {
      return CancelledError("the publish was cancelled");
    }
  }
}

StatusOr<std::string> OriginConnection::EnsureSession() {
  const MutexLock lock(mutex_);
  if (!session_id_.empty()) return session_id_;
  const BeginMessage message{publish_id_, options_.dry_run, options_.paths};
  ResponseSignatures signatures;
  ZENITH_ASSIGN_OR_RETURN(
      HttpClientResponse response,
      PostRequest(MakeHttpRequest(RequestType::kBegin, GenerateRandomBytes(kSessionIdBytes),
                                  EncodeMessage(message), {}),
                  signatures));
  // A refusal names no key list to verify it with, and says nothing about a commit.
  if (!response.ToStatus().ok()) return ExtractReply(std::move(response)).status();
  ZENITH_ASSIGN_OR_RETURN(BeginReply reply, DecodeBeginReply(response.body));
  ZENITH_ASSIGN_OR_RETURN(Manifest manifest, DecodeManifest(reply.manifest));
  const bool is_first_session = base_manifest_.repository_name.empty();
  if (!is_first_session && manifest.repository_name != base_manifest_.repository_name) {
    return FailedPreconditionError("{} now serves repository {} instead of {}", GetUrl(),
                                   manifest.repository_name, base_manifest_.repository_name);
  }
  const auto load_key_list = [this](const ObjectRef& object) {
    has_responded_ = true;
    return GetObject(object);
  };
  ZENITH_ASSIGN_OR_RETURN(response_keys_, authenticator_.AuthenticateSession(
                                              reply.manifest, signatures, load_key_list));
  has_responded_ = true;
  if (is_first_session) base_manifest_ = manifest;
  session_manifest_ = std::move(manifest);
  return session_id_ = std::move(reply.session_id);
}

HttpClientRequest OriginConnection::MakeHttpRequest(RequestType type, const std::string& session_id,
                                                    std::string_view message,
                                                    std::span<const UploadObject> objects) {
  const PublishRequest request{type,
                               session_id,
                               next_sequence_number_++,
                               std::string(message),
                               {objects.begin(), objects.end()}};
  HttpClientRequest http_request;
  http_request.method = "POST";
  http_request.url = std::string(kPublishUrlPath);
  http_request.body = EncodePublishRequest(request, key_);
  http_request.stall_timeout = kOriginStallTimeout;
  return http_request;
}

StatusOr<std::string> OriginConnection::Send(HttpClientRequest request, bool* was_refused) {
  const std::vector<PublicKey> keys = GetResponseKeys();
  ResponseSignatures signatures;
  ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, PostRequest(std::move(request), signatures));
  if (!keys.empty() && !signatures.IsSignedByAny(keys)) {
    // The origin may have restarted with a newer key, which a new session learns.
    return Status(kUnknownSessionCode,
                  fmt::format("the response of {} lacks the origin's signature", GetUrl()));
  }
  return ExtractReply(std::move(response), was_refused);
}

void OriginConnection::InvalidateSession(const std::string& session_id) {
  const MutexLock lock(mutex_);
  if (session_id_ == session_id) session_id_.clear();
}

Manifest OriginConnection::GetSessionManifest() {
  const MutexLock lock(mutex_);
  return session_manifest_;
}

StatusOr<HttpClientResponse> OriginConnection::SendToOrigin(HttpClientRequest request) {
  const auto [url, stop_token] = origins_->GetSelection();
  request.url.insert(0, url);
  StatusOr<HttpClientResponse> response = http_->Send(std::move(request), stop_token);
  if (absl::IsCancelled(response.status()) && !options_.stop_token.stop_requested()) {
    return UnavailableError("another origin has replaced {}", url);
  }
  return response;
}

StatusOr<std::string> OriginConnection::GetBody(const HttpClientRequest& request) {
  ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, SendToOrigin(request));
  ZENITH_RETURN_IF_ERROR(AddContext(response.ToStatus(), GetUrl() + request.url));
  return std::move(response.body);
}

Status OriginConnection::DescribeUnverifiedResponse(const HttpClientResponse& response,
                                                    uint64_t request_bytes) const {
  if (response.status / 100 == 2 || response.headers.Contains(kResponseChecksumHeader)) {
    return UnavailableError("the response of {} (HTTP {}) is corrupt, or that is not an origin",
                            GetUrl(), response.status);
  }
  if (response.status == 413) {
    return FailedPreconditionError(
        "{} refused a request body of {} (HTTP 413); a reverse proxy before the origin must "
        "accept {} (client_max_body_size in nginx)",
        GetUrl(), FormatByteSize(request_bytes), FormatByteSize(kMaxPublishRequestBytes));
  }
  // A static web server answers a POST with 405 or 501.
  if (!has_responded_ && (response.status / 100 == 4 || response.status == 501)) {
    return FailedPreconditionError(
        "{} is not an origin (HTTP {}); replicas, proxies and web servers accept no changes",
        GetUrl(), response.status);
  }
  return UnavailableError("a proxy or web server at {} answered HTTP {} in place of the origin",
                          GetUrl(), response.status);
}

StatusOr<HttpClientResponse> OriginConnection::PostRequest(HttpClientRequest request,
                                                           ResponseSignatures& signatures) {
  const std::string identity = request.body.substr(0, kRequestIdentityBytes);
  const uint64_t request_bytes = request.body.size();
  signatures.request_hash = ComputeRequestHash(request.body);
  ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, SendToOrigin(std::move(request)));
  signatures.checksum =
      ComputeResponseChecksum(identity, response.ToStatus().code(), response.body);
  signatures.header = response.headers.Get(kResponseSignatureHeader).value_or("");
  if (response.headers.Get(kResponseChecksumHeader) == signatures.checksum) return response;
  return DescribeUnverifiedResponse(response, request_bytes);
}

StatusOr<std::string> OriginConnection::ExtractReply(HttpClientResponse response,
                                                     bool* was_refused) {
  const StatusCode code = response.ToStatus().code();
  has_responded_ = true;
  if (code == StatusCode::kOk) return std::move(response.body);
  // If `response.was_resent`, an error proves nothing: the origin may have executed the first
  // copy and then restarted.
  if (was_refused != nullptr) *was_refused = !IsOutcomeUnknown(code) && !response.was_resent;
  if (response.body.ends_with('\n')) response.body.pop_back();
  return Status(code, EscapeControlCharacters(response.body));
}

std::vector<PublicKey> OriginConnection::GetResponseKeys() {
  const MutexLock lock(mutex_);
  return response_keys_;
}

void OriginConnection::RecordKeyList(const std::string& key_list) {
  const MutexLock lock(mutex_);
  if (!response_keys_.empty()) authenticator_.SaveRecord(key_list);
}

}  // namespace zenith
