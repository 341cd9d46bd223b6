#include "publish/origin_client.h"

#include <algorithm>

#include "catalog/purge_list.h"
#include "http/protocol.h"
#include "publish/applied_record.h"
#include "publish/origin_connection.h"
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

constexpr char kOutdatedPayload[] = "zenith/outdated";

Status MarkOutdated(Status error) {
  error.SetPayload(kOutdatedPayload, absl::Cord());
  return error;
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

uint64_t HashArguments(std::string arguments, std::span<const Operation> operations) {
  for (const Operation& operation : operations) {
    if (operation.tag_lifetime_ms > 0) arguments += fmt::format("\n{}", operation.tag_lifetime_ms);
  }
  return ComputeHash(arguments).GetPrefix();
}

class HttpOriginClient final : public OriginClient {
 public:
  explicit HttpOriginClient(std::unique_ptr<OriginConnection> connection)
      : connection_(std::move(connection)) {}

  const std::string& publish_id() const override { return connection_->publish_id(); }
  PublicKey GetSigner() const override { return connection_->GetSigner(); }
  const Manifest& base_manifest() const override { return connection_->base_manifest(); }
  uint64_t GetStartRevision() const override { return connection_->start_revision(); }
  uint64_t GetContentRevision() const override { return connection_->content_revision(); }

  StatusOr<Manifest> FetchCurrentManifest() override {
    connection_->EndSession();
    ZENITH_RETURN_IF_ERROR(connection_->Connect());
    return connection_->GetSessionManifest();
  }

  StatusOr<Manifest> PeekCurrentManifest() override {
    ZENITH_ASSIGN_OR_RETURN(const auto other, connection_->OpenSecondConnection());
    return other->base_manifest();
  }

  StatusOr<std::string> GetObject(const ObjectRef& object) override {
    return connection_->GetObject(object);
  }

  StatusOr<std::string> GetObjectRange(const ObjectRef& object, uint64_t offset,
                                       uint64_t size) override {
    return connection_->GetObjectRange(object, offset, size);
  }

  StatusOr<std::string> GetTraceIndex() override {
    return connection_->GetDocument(kTracesUrlPath);
  }
  StatusOr<std::string> GetServerStatus() override {
    return connection_->GetDocument(kStatusUrlPath);
  }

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
    const auto check_purges = [this] {
      return CheckNoPurgeSince(GetContentRevision(), connection_->GetSessionManifest());
    };
    while (!objects.empty()) {
      const size_t count = CountObjectsThatFit(objects);
      ZENITH_RETURN_IF_ERROR(
          connection_->Call(RequestType::kUpload, "", objects.first(count), check_purges).status());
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
    progress.arguments_hash = HashArguments(options_.arguments, operations);
    progress.message =
        EncodeChangeSet({base_revision.value_or(base_manifest().revision), std::move(operations)});
    progress.objects = last_objects;
    Status status;
    while (status.ok() && progress.reply.state == State::kPending) {
      status = connection_->Retry(options_.retry_timeout, [&] { return SendCommit(progress); });
    }
    if (GetMessage(status).starts_with("the change set is malformed")) {
      return AddContext(
          status, "the origin needs an upgrade for transactions and --message, or for --move-back");
    }
    if (!status.ok()) return MakeCommitError(status, progress.may_be_applied);
    status = WaitForConfirmation(progress);
    if (IsRefusedAtOtherRevision(status)) return MakeCommitError(status, /*may_be_applied=*/true);
    if (!new_key_list.empty() && progress.reply.state == State::kConfirmed &&
        !progress.reply.needs_comparison) {
      connection_->RecordKeyList(new_key_list);
    }
    return progress.reply;
  }

  StatusOr<bool> ConfirmBaseRevision() override {
    const MonotonicTime deadline =
        GetMonotonicTime() + options_.confirm_timeout.value_or(kBaseConfirmTimeout);
    bool is_confirmed = false;
    do {
      const StatusOr<bool> reply = RequestConfirmation();
      if (!reply.ok() && !IsTransient(reply.status())) return reply;
      is_confirmed = reply.value_or(false);
    } while (!is_confirmed && GetMonotonicTime() < deadline &&
             SleepUnlessStopped(kConfirmationPollDelay, options_.stop_token));
    return is_confirmed;
  }

  StatusOr<std::string> CollectGarbage(std::string_view parameters) override {
    return WaitForReport(RequestType::kCollectGarbage, parameters);
  }

  StatusOr<std::string> Purge(std::string_view request) override {
    return WaitForReport(RequestType::kPurge, request, [this] { return CheckBaseIsCurrent(); });
  }

  StatusOr<std::string> FindIncomingLinks(std::string_view query) override {
    return WaitForReport(RequestType::kFindLinks, query);
  }

  StatusOr<uint64_t> FetchHeadAgeMilliseconds() override {
    ZENITH_ASSIGN_OR_RETURN(
        const std::string text,
        connection_->Call(RequestType::kGetHeadAge, std::to_string(base_manifest().revision), {}));
    if (const std::optional<uint64_t> age_ms = ParseUint64(text)) return *age_ms;
    return DataLossError("the head age that {} reports is not a number", connection_->GetUrl());
  }

  StatusOr<DeleteTracesReply> DeleteTraces(const DeleteTracesMessage& message) override {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, connection_->Call(RequestType::kDeleteTraces,
                                                                       EncodeMessage(message), {}));
    return DecodeDeleteTracesReply(bytes);
  }

 private:
  StatusOr<std::string> WaitForReport(RequestType type, std::string_view message,
                                      const std::function<Status()>& check_session = nullptr) {
    CollectReply reply;
    while (!reply.finished) {
      ZENITH_ASSIGN_OR_RETURN(const std::string bytes,
                              connection_->Call(type, message, {}, check_session));
      ZENITH_ASSIGN_OR_RETURN(reply, DecodeCollectReply(bytes));
    }
    return reply.report;
  }

  struct CommitProgress {
    std::string message;
    uint64_t arguments_hash = 0;
    bool adds_content = false;
    std::span<const UploadObject> objects;
    std::string session_with_objects;  // The session that has received `objects`.
    bool may_be_applied = false;       // An attempt ended without a definite answer.
    CommitReply reply;                 // The most advanced answer so far.
  };

  // A restart and a takeover look alike, also behind a load balancer. Either is harmless if the new
  // session has found the same revision.
  Status CheckBaseIsCurrent() const {
    const uint64_t revision = connection_->GetSessionManifest().revision;
    if (revision == base_manifest().revision) return OkStatus();
    return MarkOutdated(AbortedError(
        "conflict: this command has read revision {}, but the origin has restarted or was "
        "replaced, and has revision {}; nothing was committed",
        base_manifest().revision, revision));
  }

  bool IsRefusedAtOtherRevision(const Status& error) const {
    return (absl::IsNotFound(error) || absl::IsAborted(error)) && !CheckBaseIsCurrent().ok();
  }

  Status MakeCommitError(const Status& cause, bool may_be_applied) const {
    Status error = may_be_applied ? MakeUnknownOutcomeError(cause, publish_id()) : cause;
    return IsRefusedAtOtherRevision(cause) ? MarkOutdated(std::move(error)) : error;
  }

  // A change with content continues at another revision, because its source may be a pipe, and the
  // origin compares all that it writes with its base. The commit of a change that is already
  // applied stores nothing, and only waits.
  Status CheckCommitIsNotOutdated(const CommitProgress& progress) {
    const Manifest manifest = connection_->GetSessionManifest();
    Status status = progress.adds_content ? CheckNoPurgeSince(GetContentRevision(), manifest)
                                          : CheckBaseIsCurrent();
    if (status.ok()) return status;
    ZENITH_ASSIGN_OR_RETURN(const auto record, FindAppliedRecord(*this, manifest));
    return record ? OkStatus() : status;
  }

  StatusOr<bool> RequestConfirmation() {
    const auto call = [this](RequestType type, std::string_view message) {
      return connection_->Call(type, message, {}, [this] { return CheckBaseIsCurrent(); });
    };
    const StatusOr<std::string> bytes = call(RequestType::kConfirmStart, "");
    if (absl::IsInvalidArgument(bytes.status())) {
      // An origin up to 0.5.0 only lists its replicas' revisions.
      ZENITH_ASSIGN_OR_RETURN(const std::string status, GetServerStatus());
      // Its refusal precedes the lookup of the session, so that status may be a successor's.
      ZENITH_RETURN_IF_ERROR(call(RequestType::kQuery, EncodeMessage(QueryMessage())).status());
      return HasReplicaQuorum(status, base_manifest().revision);
    }
    ZENITH_RETURN_IF_ERROR(bytes.status());
    ZENITH_ASSIGN_OR_RETURN(const CommitReply reply, DecodeCommitReply(*bytes));
    return reply.state == State::kConfirmed;
  }

  StatusOr<QueryReply> Query(const QueryMessage& query) {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes,
                            connection_->Call(RequestType::kQuery, EncodeMessage(query), {}));
    ZENITH_ASSIGN_OR_RETURN(QueryReply reply, DecodeQueryReply(bytes));
    if (reply.copies.size() != query.content_hashes.size() ||
        reply.has_object.size() != query.objects.size()) {
      return DataLossError("the query reply of {} has the wrong number of answers",
                           connection_->GetUrl());
    }
    return reply;
  }

  // Makes one attempt, and records its outcome in `progress`.
  Status SendCommit(CommitProgress& progress, milliseconds total_timeout = {}) {
    ZENITH_ASSIGN_OR_RETURN(const std::string session_id, connection_->EnsureSession());
    const bool needs_objects = session_id != progress.session_with_objects;
    if (needs_objects) ZENITH_RETURN_IF_ERROR(CheckCommitIsNotOutdated(progress));
    HttpClientRequest request = connection_->MakeHttpRequest(
        RequestType::kCommit, session_id, progress.message,
        needs_objects ? progress.objects : std::span<const UploadObject>());
    request.headers.Add(kStartRevisionHeader, std::to_string(GetStartRevision()));
    request.headers.Add(kArgumentsHeader, std::to_string(progress.arguments_hash));
    request.total_timeout = total_timeout;
    bool was_refused = false;
    const StatusOr<std::string> bytes = connection_->Send(std::move(request), &was_refused);
    const StatusOr<CommitReply> reply = bytes.ok() ? DecodeCommitReply(*bytes) : bytes.status();
    if (!reply.ok()) {
      progress.may_be_applied |= !was_refused && !options_.dry_run;
      if (reply.status().code() == kUnknownSessionCode) connection_->InvalidateSession(session_id);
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
    if (reply->state == State::kConfirmed)
      connection_->InvalidateSession(session_id);  // It needs no abort.
    return OkStatus();
  }

  // Repeats the commit, which is idempotent, until it is confirmed or the timeout expires.
  Status WaitForConfirmation(CommitProgress& progress) {
    const MonotonicTime now = GetMonotonicTime();
    const MonotonicTime deadline =
        now +
        options_.confirm_timeout.value_or(kBaseConfirmTimeout + (now - connection_->begin_time()));
    const auto get_remaining_time = [deadline] {
      return std::max(std::chrono::ceil<milliseconds>(deadline - GetMonotonicTime()),
                      milliseconds(1));
    };
    while (progress.reply.state == State::kCommitted && GetMonotonicTime() < deadline) {
      const auto attempt = [&] { return SendCommit(progress, get_remaining_time()); };
      ZENITH_RETURN_IF_ERROR(connection_->Retry(get_remaining_time(), attempt));
    }
    return OkStatus();
  }

  const std::unique_ptr<OriginConnection> connection_;
  const OriginClientOptions& options_ = connection_->options();
};

}  // namespace

bool IsDecisionOutdated(const Status& error) {
  return error.GetPayload(kOutdatedPayload).has_value();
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
  ZENITH_ASSIGN_OR_RETURN(auto connection, OriginConnection::Open(std::move(options), key));
  return std::make_unique<HttpOriginClient>(std::move(connection));
}

}  // namespace zenith
