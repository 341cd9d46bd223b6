#include "origin/gc_client.h"

#include <algorithm>
#include <set>
#include <utility>

#include "http/url.h"
#include "replica/garbage_collector.h"
#include "replica/repository.h"
#include "replica/status_query.h"

namespace zenith {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
constexpr char kRetentionWarning[] = "no revision expires: --keep applies only at the origin's URL";

CollectOptions MakeCollectOptions(const GcOptions& options) {
  return {.grace_period = options.grace_period, .dry_run = options.client.dry_run};
}

StatusOr<NodeStatus> FetchStatusWithRetries(HttpClient& http, const std::string& url,
                                            const OriginClientOptions& options) {
  const MonotonicTime deadline = GetMonotonicTime() + options.retry_timeout;
  StatusOr<NodeStatus> status;
  do {
    status = FetchNodeStatus(http, url, {}, options.stop_token);
  } while (!status.ok() && !absl::IsNotFound(status.status()) && GetMonotonicTime() < deadline &&
           SleepUnlessStopped(kRetryDelay, options.stop_token));
  if (!status.ok()) return AddContext(status.status(), fmt::format("no status from {}", url));
  return status;
}

StatusOr<CollectReport> CollectOnReplica(HttpClient& http, const std::string& url,
                                         const GcOptions& options, const PrivateKey& key) {
  HttpClientRequest request;
  request.url = url + std::string(kCollectUrlPath);
  ZENITH_ASSIGN_OR_RETURN(const std::string nonce_line, http.FetchBody(request));
  request.method = "POST";
  request.body = EncodeCollectRequest(nonce_line.substr(0, nonce_line.find('\n')),
                                      MakeCollectOptions(options), key);
  request.stall_timeout = {};  // The response comes when the collection has finished.
  ZENITH_ASSIGN_OR_RETURN(const std::string report, http.FetchBody(std::move(request)));
  return DecodeCollectReport(report);
}

// Their revisions stay for the retention period. A concurrent change of such a tag is a conflict.
Status RemoveExpiredTags(const GcOptions& options, const PrivateKey& key, GcResult& result) {
  ZENITH_ASSIGN_OR_RETURN(const auto client, OriginClient::Begin(options.client, key));
  const Manifest& manifest = client->base_manifest();
  // An origin that does not report this sets no expiry either.
  const uint64_t head_age_ms = client->FetchHeadAgeMilliseconds().value_or(0);
  const TreeReader reader([&](const ObjectRef& object) { return client->GetObject(object); });
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(manifest.revision));
  ZENITH_ASSIGN_OR_RETURN(const auto tags, index.ListTags());
  std::vector<Operation> operations;
  for (const auto& [name, revision] : tags) {
    ZENITH_ASSIGN_OR_RETURN(const TagHistory history, index.GetTagHistory(name));
    const uint64_t expiry_ms = history.GetExpiryRunTimeMs(revision);
    if (!record || expiry_ms == 0 || expiry_ms > record->run_time_ms + head_age_ms) continue;
    result.expired_tags.push_back(name);
    operations.push_back(Operation::MakeRemoveTag(name));
    if (operations.size() == kMaxOperationCount) break;  // The next run continues.
  }
  if (operations.empty() || options.client.dry_run) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const CommitReply reply, client->Commit(operations));
  result.is_confirmed = reply.state == CommitReply::State::kConfirmed;
  return OkStatus();
}

StatusOr<GcResult> ExpireAndSweep(const GcOptions& options, const PrivateKey& key,
                                  bool may_expire) {
  GcResult result;
  if (may_expire) ZENITH_RETURN_IF_ERROR(RemoveExpiredTags(options, key, result));
  ZENITH_ASSIGN_OR_RETURN(const auto client, OriginClient::Begin(options.client, key));
  const Manifest& manifest = client->base_manifest();
  const StatusOr<uint64_t> head_age_ms = client->FetchHeadAgeMilliseconds();
  if (!absl::IsInvalidArgument(head_age_ms.status())) ZENITH_RETURN_IF_ERROR(head_age_ms.status());
  const TreeReader reader([&](const ObjectRef& object) { return client->GetObject(object); });
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const auto records, index.ListRevisions());
  ZENITH_ASSIGN_OR_RETURN(const auto tags, index.ListTags());

  result.revision = manifest.revision;
  if (!head_age_ms.ok() && options.retention_period != Duration::zero()) {
    result.warning =
        "no revision expires: --keep needs an origin after 0.4.0, which records its run time";
  } else if (may_expire && !records.empty()) {
    result.expired_revisions =
        SelectExpiredRevisions(records, tags, records.back().run_time_ms + head_age_ms.value_or(0),
                               options.retention_period);
  }
  CollectOptions collect_options = MakeCollectOptions(options);
  if (options.client.dry_run) {
    collect_options.expiring_revisions = result.expired_revisions;
  } else if (!result.expired_revisions.empty()) {
    ZENITH_ASSIGN_OR_RETURN(
        const CommitReply reply,
        client->Commit({Operation::MakeExpireRevisions(result.expired_revisions)}));
    result.revision = reply.revision;
    result.is_confirmed &= reply.state == CommitReply::State::kConfirmed;
  }
  ZENITH_ASSIGN_OR_RETURN(const std::string report,
                          client->CollectGarbage(EncodeCollectOptions(collect_options)));
  ZENITH_ASSIGN_OR_RETURN(result.report, DecodeCollectReport(report));
  if (may_expire && !options.client.dry_run && result.is_confirmed &&
      result.expired_revisions.empty()) {
    ZENITH_ASSIGN_OR_RETURN(result.is_confirmed, client->ConfirmBaseRevision());
  }
  return result;
}

StatusOr<GcResult> CollectOnOrigin(const GcOptions& options, const PrivateKey& key) {
  StatusOr<GcResult> result = ExpireAndSweep(options, key, /*may_expire=*/true);
  if (!absl::IsResourceExhausted(result.status())) return result;
  // Expiring revisions needs space for a commit.
  ZENITH_RETURN_IF_ERROR(ExpireAndSweep(options, key, /*may_expire=*/false).status());
  return ExpireAndSweep(options, key, /*may_expire=*/true);
}

}  // namespace

std::vector<uint64_t> SelectExpiredRevisions(std::span<const RevisionRecord> records,
                                             const std::map<std::string, uint64_t>& tags,
                                             uint64_t run_time_ms, Duration retention_period) {
  const uint64_t cutoff_revision =
      FindLastRevisionOfAge(records, run_time_ms, retention_period).value_or(0);
  std::set<uint64_t> tagged_revisions;
  for (const auto& [name, revision] : tags) tagged_revisions.insert(revision);
  std::vector<uint64_t> expired_revisions;
  for (const RevisionRecord& record : records) {
    if (record.revision < cutoff_revision && record.untagged_by <= cutoff_revision &&
        !tagged_revisions.contains(record.revision)) {
      expired_revisions.push_back(record.revision);
    }
  }
  return expired_revisions;
}

StatusOr<GcResult> RunRemoteGc(const GcOptions& options, const PrivateKey& key) {
  if (options.client.url.find(',') != std::string::npos) return CollectOnOrigin(options, key);
  ZENITH_ASSIGN_OR_RETURN(const std::string url, NormalizeUrl(options.client.url));
  ZENITH_ASSIGN_OR_RETURN(const auto http, HttpClient::Create());
  ZENITH_ASSIGN_OR_RETURN(const NodeStatus status,
                          FetchStatusWithRetries(*http, url, options.client));
  if (status.role == kOriginRole) return CollectOnOrigin(options, key);
  GcResult result;
  // After a takeover, a timer that was set up for the origin reaches a standby.
  if (status.role == kStandbyRole) {
    result.warning = fmt::format(
        "no revision or tag expires, because {} is a standby; to reach whichever server is the "
        "origin, give both URLs, separated by a comma",
        url);
    if (options.has_explicit_retention)
      return FailedPreconditionError("cannot apply --keep: {}", result.warning);
  } else if (options.has_explicit_retention) {
    result.warning = kRetentionWarning;
  }
  result.revision = status.revision.value_or(0);
  ZENITH_ASSIGN_OR_RETURN(result.report, CollectOnReplica(*http, url, options, key));
  return result;
}

StatusOr<GcResult> RunLocalGc(const std::string& directory, const GcOptions& options) {
  FileSystem& file_system = GetRealFileSystem();
  ZENITH_RETURN_IF_ERROR(AddContext(file_system.GetFileInfo(GetManifestPath(directory)).status(),
                                    fmt::format("{} is no repository", Quote(directory))));
  const auto repository = Repository::Open(&file_system, directory);
  if (absl::IsFailedPrecondition(repository.status())) {
    return FailedPreconditionError("{}; give that server's URL and --key instead",
                                   repository.status());
  }
  ZENITH_RETURN_IF_ERROR(repository.status());
  GcResult result;
  if (options.has_explicit_retention) result.warning = kRetentionWarning;
  ZENITH_ASSIGN_OR_RETURN(result.report,
                          CollectGarbage(repository->get(), MakeCollectOptions(options)));
  result.revision = (*repository)->GetHead()->manifest.revision;
  return result;
}

}  // namespace zenith
