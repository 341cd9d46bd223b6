#include "publish/origin_client.h"

#include <algorithm>
#include <atomic>

#include "base/mutex.h"
#include "catalog/purge_list.h"
#include "format/trace.h"
#include "http/client.h"
#include "http/protocol.h"
#include "http/url.h"
#include "publish/applied_record.h"
#include "publish/origin_selector.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

using RequestType = PublishRequest::Type;
using State = CommitReply::State;
using std::chrono::milliseconds;

// Below the default limit of nginx. A reverse proxy cannot sign its refusal of a large request, so
// that would leave the outcome of a commit unknown.
constexpr uint64_t kMaxCommitObjectBytes = 960 * kKiB;

constexpr char kTakeoverPayload[] = "zenith/takeover";

// True unless `code` proves that the request had no effect. The origin refuses a request that the
// HTTP library has sent twice with kUnavailable, after it has executed the first copy.
bool IsOutcomeUnknown(StatusCode code) {
  return code == StatusCode::kUnavailable || code == StatusCode::kDeadlineExceeded ||
         code == StatusCode::kUnknown;
}

bool IsTransient(const Status& status) {
  return IsOutcomeUnknown(status.code()) || status.code() == kUnknownSessionCode;
}

// Returns the length of the longest prefix of `objects` that fits in one request.
size_t CountObjectsThatFit(std::span<const UploadObject> objects) {
  size_t count = 0;
  for (size_t total_bytes = 0; count < std::min(objects.size(), kMaxUploadObjectCount); ++count) {
    total_bytes += objects[count].bytes.size();
    if (count > 0 && total_bytes > kMaxUploadBytes) break;
  }
  return count;
}

class HttpOriginClient final : public OriginClient {
 public:
  HttpOriginClient(OriginClientOptions options, PrivateKey key, std::unique_ptr<HttpClient> http,
                   std::unique_ptr<OriginSelector> origins)
      : options_(std::move(options)),
        publish_id_(options_.publish_id.empty() ? EncodeHex(GenerateRandomBytes(16))
                                                : options_.publish_id),
        key_(std::move(key)),
        http_(std::move(http)),
        origins_(std::move(origins)),
        authenticator_(options_.trust, origins_->first_url(), key_.public_key()) {}

  ~HttpOriginClient() override { EndSession(); }

  Status Connect() {
    return Retry(options_.retry_timeout, [this] { return EnsureSession().status(); });
  }

  const std::string& publish_id() const override { return publish_id_; }
  PublicKey GetSigner() const override { return key_.public_key(); }
  bool HasChangedOrigin() const override { return GetUrl() != first_selected_url_; }
  const Manifest& base_manifest() const override { return base_manifest_; }

  StatusOr<Manifest> FetchCurrentManifest() override {
    EndSession();
    ZENITH_RETURN_IF_ERROR(Connect());
    return GetSessionManifest();
  }

  StatusOr<std::string> GetObject(const ObjectRef& object) override {
    HttpClientRequest request;
    request.url = MakeObjectUrlPath(object.hash);
    request.max_response_bytes = object.size;
    std::string bytes;
    ZENITH_RETURN_IF_ERROR(Retry(options_.retry_timeout, [&]() -> Status {
      ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, SendToOrigin(request));
      ZENITH_RETURN_IF_ERROR(AddContext(response.ToStatus(), GetUrl() + request.url));
      bytes = std::move(response.body);
      const Status status = VerifyObject(object, bytes);
      return status.ok() ? status : UnavailableError("{}{}: {}", GetUrl(), request.url, status);
    }));
    return bytes;
  }

  StatusOr<std::string> GetObjectRange(const ObjectRef& object, uint64_t offset,
                                       uint64_t size) override {
    HttpClientRequest request;
    request.url = MakeObjectUrlPath(object.hash);
    request.range = {offset, size};
    request.max_response_bytes = object.size;
    std::string bytes;
    ZENITH_RETURN_IF_ERROR(Retry(options_.retry_timeout, [&]() -> Status {
      ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, SendToOrigin(request));
      ZENITH_RETURN_IF_ERROR(AddContext(response.ToStatus(), GetUrl() + request.url));
      bytes = std::move(response.body);
      return OkStatus();
    }));
    if (bytes.size() == size) return bytes;
    // A reverse proxy may ignore the range.
    if (bytes.size() == object.size) return bytes.substr(offset, size);
    return DataLossError("{}{}: received {} bytes, expected {}", GetUrl(), request.url,
                         bytes.size(), size);
  }

  StatusOr<std::string> GetTraceIndex() override { return GetDocument(kTracesUrlPath); }
  StatusOr<std::string> GetServerStatus() override { return GetDocument(kStatusUrlPath); }

  StatusOr<std::vector<std::vector<Extent>>> FindContent(std::span<const Hash> hashes) override {
    std::vector<std::vector<Extent>> copies;
    while (!hashes.empty()) {
      const auto batch = hashes.first(std::min(hashes.size(), kMaxQueryCount));
      ZENITH_ASSIGN_OR_RETURN(QueryReply reply, Query({{batch.begin(), batch.end()}, {}}));
      std::ranges::move(reply.copies, std::back_inserter(copies));
      hashes = hashes.subspan(batch.size());
    }
    return copies;
  }

  StatusOr<std::vector<ObjectRef>> FindMissingObjects(std::span<const ObjectRef> objects) override {
    std::vector<ObjectRef> missing_objects;
    while (!objects.empty()) {
      const auto batch = objects.first(std::min(objects.size(), kMaxQueryCount));
      ZENITH_ASSIGN_OR_RETURN(const QueryReply reply, Query({{}, {batch.begin(), batch.end()}}));
      for (size_t i = 0; i < batch.size(); ++i) {
        if (!reply.has_object[i]) missing_objects.push_back(batch[i]);
      }
      objects = objects.subspan(batch.size());
    }
    return missing_objects;
  }

  Status Upload(std::span<const UploadObject> objects) override {
    while (!objects.empty()) {
      const size_t count = CountObjectsThatFit(objects);
      ZENITH_RETURN_IF_ERROR(Call(RequestType::kUpload, "", objects.first(count)).status());
      objects = objects.subspan(count);
    }
    return OkStatus();
  }

  StatusOr<CommitReply> Commit(std::vector<Operation> operations,
                               std::span<const UploadObject> last_objects,
                               std::optional<uint64_t> base_revision) override {
    if (operations.empty() || operations.size() > kMaxOperationCount) {
      return InvalidArgumentError("a change set needs 1 to {} operations, not {}",
                                  kMaxOperationCount, operations.size());
    }
    uint64_t object_bytes = 0;
    for (const UploadObject& object : last_objects) object_bytes += object.bytes.size();
    if (object_bytes > kMaxCommitObjectBytes || last_objects.size() > kMaxUploadObjectCount) {
      ZENITH_RETURN_IF_ERROR(Upload(std::exchange(last_objects, {})));
    }
    const std::string new_key_list = operations.back().key_list;
    CommitProgress progress;
    progress.adds_content = std::ranges::any_of(operations, &Operation::AddsContent);
    progress.message =
        EncodeChangeSet({base_revision.value_or(base_manifest_.revision), std::move(operations)});
    progress.objects = last_objects;
    Status status;
    while (status.ok() && progress.reply.state == State::kPending) {
      status = Retry(options_.retry_timeout, [&] { return SendCommit(progress); });
    }
    if (GetMessage(status).starts_with("the change set is malformed")) {
      return AddContext(
          status, "the origin needs an upgrade for transactions and --message, or for --move-back");
    }
    if (!status.ok()) return MakeCommitError(status, progress.may_be_applied);
    status = WaitForConfirmation(progress);
    if (IsRefusedAfterTakeover(status)) return MakeCommitError(status, /*may_be_applied=*/true);
    if (!new_key_list.empty() && progress.reply.state == State::kConfirmed &&
        !progress.reply.needs_comparison) {
      const MutexLock lock(mutex_);
      if (!response_keys_.empty()) authenticator_.SaveRecord(new_key_list);
    }
    return progress.reply;
  }

  StatusOr<std::string> CollectGarbage(std::string_view parameters) override {
    return WaitForReport(RequestType::kCollectGarbage, parameters);
  }

  StatusOr<std::string> Purge(std::string_view request) override {
    return WaitForReport(RequestType::kPurge, request);
  }

  StatusOr<uint64_t> FetchHeadAgeMilliseconds() override {
    ZENITH_ASSIGN_OR_RETURN(
        const std::string text,
        Call(RequestType::kGetHeadAge, std::to_string(base_manifest_.revision), {}));
    if (const std::optional<uint64_t> age_ms = ParseUint64(text)) return *age_ms;
    return DataLossError("the head age that {} reports is not a number", GetUrl());
  }

  StatusOr<DeleteTracesReply> DeleteTraces(const DeleteTracesMessage& message) override {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes,
                            Call(RequestType::kDeleteTraces, EncodeMessage(message), {}));
    return DecodeDeleteTracesReply(bytes);
  }

 private:
  StatusOr<std::string> WaitForReport(RequestType type, std::string_view message) {
    CollectReply reply;
    while (!reply.finished) {
      ZENITH_ASSIGN_OR_RETURN(const std::string bytes, Call(type, message, {}));
      ZENITH_ASSIGN_OR_RETURN(reply, DecodeCollectReply(bytes));
    }
    return reply.report;
  }

  struct CommitProgress {
    std::string message;
    bool adds_content = false;
    std::span<const UploadObject> objects;
    std::string session_with_objects;  // The session that has received `objects`.
    bool may_be_applied = false;       // An attempt ended without a definite answer.
    CommitReply reply;                 // The most advanced answer so far.
  };

  std::string GetUrl() const { return origins_->GetSelection().url; }

  // `request.url` is a path. A new origin refuses the session, which then begins again.
  StatusOr<HttpClientResponse> SendToOrigin(HttpClientRequest request) {
    const auto [url, stop_token] = origins_->GetSelection();
    request.url.insert(0, url);
    StatusOr<HttpClientResponse> response = http_->Send(std::move(request), stop_token);
    if (absl::IsCancelled(response.status()) && !options_.stop_token.stop_requested()) {
      return UnavailableError("another origin has replaced {}", url);
    }
    return response;
  }

  bool IsRefusedAfterTakeover(const Status& error) const {
    return (absl::IsNotFound(error) || absl::IsAborted(error)) && HasChangedOrigin();
  }

  Status MakeCommitError(const Status& cause, bool may_be_applied) const {
    Status error = may_be_applied ? MakeUnknownOutcomeError(cause, publish_id_) : cause;
    if (IsRefusedAfterTakeover(cause)) error.SetPayload(kTakeoverPayload, absl::Cord());
    return error;
  }

  // Calls `attempt` until it succeeds, fails permanently, or has failed for `timeout`.
  Status Retry(Duration timeout, const std::function<Status()>& attempt) {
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

  HttpClientRequest MakeHttpRequest(RequestType type, const std::string& session_id,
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

  // `response` lacks the origin's checksum, or does not match it.
  Status DescribeUnverifiedResponse(const HttpClientResponse& response,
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

  // Posts a PublishRequest and checks the checksum, but not the `signatures`, which it fills in.
  StatusOr<HttpClientResponse> PostRequest(HttpClientRequest request,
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

  // Sends a request of a session. Sets `*was_refused` if the response proves that it had no effect.
  StatusOr<std::string> Send(HttpClientRequest request, bool* was_refused = nullptr) {
    const std::vector<PublicKey> keys = GetResponseKeys();
    ResponseSignatures signatures;
    ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response,
                            PostRequest(std::move(request), signatures));
    if (!keys.empty() && !signatures.IsSignedByAny(keys)) {
      // The origin may have restarted with a newer key, which a new session learns.
      return Status(kUnknownSessionCode,
                    fmt::format("the response of {} lacks the origin's signature", GetUrl()));
    }
    return ExtractReply(std::move(response), was_refused);
  }

  StatusOr<std::string> ExtractReply(HttpClientResponse response, bool* was_refused = nullptr) {
    const StatusCode code = response.ToStatus().code();
    has_responded_ = true;
    if (code == StatusCode::kOk) return std::move(response.body);
    // If `response.was_resent`, an error proves nothing: the origin may have executed the first
    // copy and then restarted.
    if (was_refused != nullptr) *was_refused = !IsOutcomeUnknown(code) && !response.was_resent;
    if (response.body.ends_with('\n')) response.body.pop_back();
    return Status(code, EscapeControlCharacters(response.body));
  }

  // Returns the session id, after beginning a session if there is none.
  StatusOr<std::string> EnsureSession() {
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

  StatusOr<std::string> GetDocument(std::string_view url_path) {
    const HttpClientRequest request{.url = std::string(url_path),
                                    .max_response_bytes = kMaxTraceMessageBytes};
    ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, SendToOrigin(request));
    ZENITH_RETURN_IF_ERROR(AddContext(response.ToStatus(), GetUrl() + request.url));
    return std::move(response.body);
  }

  std::vector<PublicKey> GetResponseKeys() {
    const MutexLock lock(mutex_);
    return response_keys_;
  }

  Manifest GetSessionManifest() {
    const MutexLock lock(mutex_);
    return session_manifest_;
  }

  Status CheckNoPurgeSinceStart(const Manifest& manifest) const {
    return CheckNoPurgeSince(options_.purge_revision.value_or(base_manifest_.purge_revision),
                             manifest);
  }

  // The commit of a change that is already applied stores nothing, and only waits.
  Status CheckCommitIsNotOutdated(const CommitProgress& progress) {
    const Manifest manifest = GetSessionManifest();
    Status status = CheckNoPurgeSinceStart(manifest);
    if (status.ok() || !progress.adds_content) return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(const auto record, FindAppliedRecord(*this, manifest));
    return record ? OkStatus() : status;
  }

  void EndSession() {
    const MutexLock lock(mutex_);
    if (session_id_.empty()) return;
    HttpClientRequest request =
        MakeHttpRequest(RequestType::kAbort, std::exchange(session_id_, ""), "", {});
    request.url.insert(0, GetUrl());
    request.total_timeout = kAbortTimeout;
    http_->Send(std::move(request)).IgnoreError();  // The session also expires by itself.
  }

  void InvalidateSession(const std::string& session_id) {
    const MutexLock lock(mutex_);
    if (session_id_ == session_id) session_id_.clear();
  }

  StatusOr<std::string> Call(RequestType type, std::string_view message,
                             std::span<const UploadObject> objects) {
    StatusOr<std::string> reply;
    ZENITH_RETURN_IF_ERROR(Retry(options_.retry_timeout, [&]() -> Status {
      ZENITH_ASSIGN_OR_RETURN(const std::string session_id, EnsureSession());
      if (!objects.empty()) ZENITH_RETURN_IF_ERROR(CheckNoPurgeSinceStart(GetSessionManifest()));
      reply = Send(MakeHttpRequest(type, session_id, message, objects));
      if (reply.status().code() == kUnknownSessionCode) InvalidateSession(session_id);
      return reply.status();
    }));
    return reply;
  }

  StatusOr<QueryReply> Query(const QueryMessage& query) {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes,
                            Call(RequestType::kQuery, EncodeMessage(query), {}));
    ZENITH_ASSIGN_OR_RETURN(QueryReply reply, DecodeQueryReply(bytes));
    if (reply.copies.size() != query.content_hashes.size() ||
        reply.has_object.size() != query.objects.size()) {
      return DataLossError("the query reply of {} has the wrong number of answers", GetUrl());
    }
    return reply;
  }

  // Makes one attempt, and records its outcome in `progress`.
  Status SendCommit(CommitProgress& progress, milliseconds total_timeout = {}) {
    ZENITH_ASSIGN_OR_RETURN(const std::string session_id, EnsureSession());
    const bool needs_objects = session_id != progress.session_with_objects;
    if (needs_objects) ZENITH_RETURN_IF_ERROR(CheckCommitIsNotOutdated(progress));
    HttpClientRequest request =
        MakeHttpRequest(RequestType::kCommit, session_id, progress.message,
                        needs_objects ? progress.objects : std::span<const UploadObject>());
    request.headers.Add(kStartRevisionHeader,
                        std::to_string(options_.start_revision.value_or(base_manifest_.revision)));
    request.total_timeout = total_timeout;
    bool was_refused = false;
    const StatusOr<std::string> bytes = Send(std::move(request), &was_refused);
    const StatusOr<CommitReply> reply = bytes.ok() ? DecodeCommitReply(*bytes) : bytes.status();
    if (!reply.ok()) {
      progress.may_be_applied |= !was_refused && !options_.dry_run;
      if (reply.status().code() == kUnknownSessionCode) InvalidateSession(session_id);
      return reply.status();
    }
    progress.session_with_objects = session_id;
    if (reply->state == State::kPending) return OkStatus();
    if (progress.reply.state == State::kPending) {
      progress.reply = *reply;
      // `already_applied` refers to an earlier run of the publisher, not to an earlier attempt of
      // this run.
      progress.reply.already_applied &= !progress.may_be_applied;
      // No other command has a random id.
      progress.reply.needs_comparison = reply->already_applied && !options_.publish_id.empty();
    } else {
      // An origin that has lost the revision may since have applied the id for another command.
      progress.reply.needs_comparison |= reply->already_applied && !options_.publish_id.empty() &&
                                         reply->revision != progress.reply.revision;
      progress.reply.state = reply->state;
      progress.reply.revision = reply->revision;
      progress.reply.tree_changed = reply->tree_changed;
    }
    if (reply->state == State::kConfirmed) InvalidateSession(session_id);  // It needs no abort.
    return OkStatus();
  }

  // Repeats the commit, which is idempotent, until it is confirmed or the timeout expires.
  Status WaitForConfirmation(CommitProgress& progress) {
    const MonotonicTime now = GetMonotonicTime();
    const MonotonicTime deadline =
        now + options_.confirm_timeout.value_or(kBaseConfirmTimeout + (now - begin_time_));
    const auto get_remaining_time = [deadline] {
      return std::max(std::chrono::ceil<milliseconds>(deadline - GetMonotonicTime()),
                      milliseconds(1));
    };
    while (progress.reply.state == State::kCommitted && GetMonotonicTime() < deadline) {
      const auto attempt = [&] { return SendCommit(progress, get_remaining_time()); };
      ZENITH_RETURN_IF_ERROR(Retry(get_remaining_time(), attempt));
    }
    return OkStatus();
  }

  const OriginClientOptions options_;
  const std::string publish_id_;
  const PrivateKey key_;
  const std::unique_ptr<HttpClient> http_;
  const std::unique_ptr<OriginSelector> origins_;
  const std::string first_selected_url_ = GetUrl();
  const MonotonicTime begin_time_ = GetMonotonicTime();
  Manifest base_manifest_;  // Constant after Connect.
  std::atomic<uint64_t> next_sequence_number_ = 0;
  std::atomic<bool> has_responded_ = false;

  Mutex mutex_;  // Guards session_id_, and is held while a session begins.
  std::string session_id_ ABSL_GUARDED_BY(mutex_);  // Empty if there is no session.
  Manifest session_manifest_ ABSL_GUARDED_BY(mutex_);
  OriginAuthenticator authenticator_ ABSL_GUARDED_BY(mutex_);
  std::vector<PublicKey> response_keys_ ABSL_GUARDED_BY(mutex_);  // Of the latest session.
};

}  // namespace

bool IsLostInTakeover(const Status& error) {
  return error.GetPayload(kTakeoverPayload).has_value();
}

Status MakeUnknownOutcomeError(const Status& cause, std::string_view publish_id) {
  // The origin's statement holds only for the last attempt.
  const std::string_view message = GetMessage(cause);
  return {StatusCode::kUnknown,
          fmt::format("{}; the change may or may not be committed: repeat the command with "
                      "--publish-id {} to apply it at most once",
                      message.substr(0, message.rfind("; nothing was committed")), publish_id)};
}

StatusOr<std::unique_ptr<OriginClient>> OriginClient::Begin(OriginClientOptions options,
                                                            const PrivateKey& key) {
  ZENITH_ASSIGN_OR_RETURN(auto origins, OriginSelector::Create(options.url, options.stop_token));
  if (!options.publish_id.empty()) ZENITH_RETURN_IF_ERROR(ValidatePublishId(options.publish_id));
  ZENITH_ASSIGN_OR_RETURN(std::unique_ptr<HttpClient> http, HttpClient::Create());
  auto client = std::make_unique<HttpOriginClient>(std::move(options), key, std::move(http),
                                                   std::move(origins));
  ZENITH_RETURN_IF_ERROR(client->Connect());
  return client;
}

}  // namespace zenith
