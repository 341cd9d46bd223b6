#include "origin/gc_client.h"

#include <algorithm>
#include <set>
#include <utility>

#include "http/url.h"
#include "origin/retention_clock.h"
#include "replica/garbage_collector.h"
#include "replica/repository.h"
#include "replica/status_query.h"

namespace zenith {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(250);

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

StatusOr<GcResult> ExpireAndSweep(const GcOptions& options, const PrivateKey& key,
                                  int64_t now_unix_seconds) {
  ZENITH_ASSIGN_OR_RETURN(const auto client, OriginClient::Begin(options.client, key));
  const Manifest& manifest = client->base_manifest();
  const TreeReader reader([&](const ObjectRef& object) { return client->GetObject(object); });
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const auto records, index.ListRevisions());
  ZENITH_ASSIGN_OR_RETURN(const auto tags, index.ListTags());

  GcResult result;
  result.revision = manifest.revision;
  result.expired_revisions =
      SelectExpiredRevisions(records, tags, now_unix_seconds, options.retention_period);
  CollectOptions collect_options = MakeCollectOptions(options);
  if (options.client.dry_run) {
    collect_options.expiring_revisions = result.expired_revisions;
  } else if (!result.expired_revisions.empty()) {
    ZENITH_ASSIGN_OR_RETURN(
        const CommitReply reply,
        client->Commit({Operation::MakeExpireRevisions(result.expired_revisions)}));
    result.revision = reply.revision;
    result.is_confirmed = reply.state == CommitReply::State::kConfirmed;
  }
  ZENITH_ASSIGN_OR_RETURN(const std::string report,
                          client->CollectGarbage(EncodeCollectOptions(collect_options)));
  ZENITH_ASSIGN_OR_RETURN(result.report, DecodeCollectReport(report));
  return result;
}

StatusOr<GcResult> CollectOnOrigin(HttpClient& http, const NodeStatus& origin,
                                   const GcOptions& options, const PrivateKey& key) {
  // No clock error can shorten a retention period of zero.
  const RetentionTime now = options.retention_period == Duration::zero()
                                ? RetentionTime{origin.unix_seconds}
                                : FetchRetentionTime(http, origin, options.client.stop_token);
  StatusOr<GcResult> result = ExpireAndSweep(options, key, now.unix_seconds);
  if (absl::IsResourceExhausted(result.status())) {
    // Expiring revisions needs space for a commit. At time 0 nothing expires, so this only sweeps.
    ZENITH_RETURN_IF_ERROR(ExpireAndSweep(options, key, /*now_unix_seconds=*/0).status());
    result = ExpireAndSweep(options, key, now.unix_seconds);
  }
  if (result.ok()) result->clock_warning = now.warning;
  return result;
}

}  // namespace

std::vector<uint64_t> SelectExpiredRevisions(std::span<const RevisionRecord> records,
                                             const std::map<std::string, uint64_t>& tags,
                                             int64_t now_unix_seconds, Duration retention_period) {
  const int64_t cutoff =
      now_unix_seconds - std::chrono::ceil<std::chrono::seconds>(retention_period).count();
  // No clock error can shorten a retention period of zero.
  const auto is_before_cutoff = [&](const RevisionRecord& record) {
    return record.publish_unix_seconds <= cutoff &&
           (record.corrected_unix_seconds <= cutoff || retention_period == Duration::zero());
  };
  std::set<uint64_t> tagged_revisions;
  for (const auto& [name, revision] : tags) tagged_revisions.insert(revision);
  std::vector<uint64_t> expired_revisions;
  // A revision counts as replaced at the time of the next record that is not dated before
  // `latest_time`; an earlier date means that the clock was set back. A date in the future retains
  // only the preceding revision, not all later ones.
  int64_t latest_time = 0;
  size_t expired_count = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    const int64_t time = records[index].publish_unix_seconds;
    if (time < latest_time || time > now_unix_seconds) continue;
    latest_time = time;
    if (is_before_cutoff(records[index])) expired_count = index;
  }
  for (size_t index = 0; index < expired_count; ++index) {
    const RevisionRecord& record = records[index];
    // The first retained revision as of which `record` was neither current nor tagged.
    const auto successor = std::ranges::lower_bound(
        records, std::max(record.revision + 1, record.untagged_by), {}, &RevisionRecord::revision);
    if (std::cmp_less_equal(successor - records.begin(), expired_count) &&
        is_before_cutoff(*successor) && !tagged_revisions.contains(record.revision)) {
      expired_revisions.push_back(record.revision);
    }
  }
  return expired_revisions;
}

StatusOr<GcResult> RunRemoteGc(const GcOptions& options, const PrivateKey& key) {
  ZENITH_ASSIGN_OR_RETURN(const std::string url, NormalizeUrl(options.client.url));
  ZENITH_ASSIGN_OR_RETURN(const auto http, HttpClient::Create());
  ZENITH_ASSIGN_OR_RETURN(const NodeStatus status,
                          FetchStatusWithRetries(*http, url, options.client));
  if (status.role == kOriginRole) return CollectOnOrigin(*http, status, options, key);
  GcResult result;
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
  ZENITH_ASSIGN_OR_RETURN(result.report,
                          CollectGarbage(repository->get(), MakeCollectOptions(options)));
  result.revision = (*repository)->GetHead()->manifest.revision;
  return result;
}

}  // namespace zenith
