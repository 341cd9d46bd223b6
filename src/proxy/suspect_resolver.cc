#include "proxy/suspect_resolver.h"

#include "base/bounded_json.h"
#include "format/key_list.h"
#include "http/manifest_evidence.h"

namespace zenith {
namespace {

constexpr std::chrono::seconds kStallTimeout{5};
constexpr Duration kRetryDelay = std::chrono::seconds(2);
// How long the source of a suspect object has for showing a manifest.
constexpr Duration kUnknownSourceTimeout = std::chrono::seconds(5);
constexpr size_t kMaxBatchObjectCount = 256;
constexpr int kParallelRequestCount = 16;

// Like HttpClient::Send, but a server error is a failure.
StatusOr<HttpClientResponse> SendRequest(HttpClient& client, std::string url,
                                         std::optional<ByteRange> range,
                                         const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response,
                          client.Send({.url = std::move(url),
                                       .range = range,
                                       .max_response_bytes = kMaxObjectBytes,
                                       .stall_timeout = kStallTimeout},
                                      stop_token));
  if (response.status >= 500 && !absl::IsDataLoss(response.ToStatus())) return response.ToStatus();
  return response;
}

// Returns nullopt for a plain web server, and for a server before 0.3.0, which never purges.
StatusOr<std::optional<uint64_t>> FetchCompletedRevision(HttpClient& client, const std::string& url,
                                                         const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(
      HttpClientResponse response,
      SendRequest(client, url + std::string(kStatusUrlPath), std::nullopt, stop_token));
  const nlohmann::json status = ParseBoundedJson(response.body).value_or(nlohmann::json());
  const auto found = status.find("purge_revision");
  if (found != status.end() && found->is_number_unsigned()) return found->get<uint64_t>();
  // A web server in front of a replica may hide its status.
  ZENITH_ASSIGN_OR_RETURN(
      response, SendRequest(client, url + std::string(kManifestUrlPath), std::nullopt, stop_token));
  ZENITH_RETURN_IF_ERROR(response.ToStatus());
  return response.headers.GetNumber(kPurgeRevisionHeader);
}

}  // namespace

SuspectResolver::SuspectResolver(const PurgeRecord& record, SuspectObjects& suspects,
                                 ProxyCache& cache, HttpClient& client,
                                 SharedObjectLog& shared_objects)
    : record_(record),
      suspects_(suspects),
      cache_(cache),
      client_(client),
      shared_objects_(shared_objects) {
  if (record_.HasPurge()) SuspectAllUpstreams();
}

ObjectLoader SuspectResolver::MakeLoader(const std::string& upstream_url,
                                         const std::stop_token& stop_token) {
  return [this, upstream_url, stop_token](const ObjectRef& object) {
    return client_.FetchBody({.url = upstream_url + MakeObjectUrlPath(object.hash),
                              .max_response_bytes = std::min(object.size, kMaxObjectBytes)},
                             stop_token);
  };
}

StatusOr<Hash> SuspectResolver::FindRepositoryId(const std::string& upstream_url,
                                                 const Manifest& manifest,
                                                 const std::stop_token& stop_token) {
  std::optional<Hash> known_id = repository_ids_.Find(manifest.key_list.hash);
  Hash id = known_id.value_or(manifest.key_list.hash);
  if (known_id || manifest.key_list_number == 1) return id;
  const auto visit = [&](const KeyList& list) {
    if (!list.previous) return false;
    known_id = repository_ids_.Find(list.previous->hash);
    id = known_id.value_or(list.previous->hash);
    return !known_id;
  };
  ZENITH_RETURN_IF_ERROR(
      VisitKeyLists(MakeLoader(upstream_url, stop_token), manifest.key_list, visit));
  repository_ids_.Insert(manifest.key_list.hash, id, 1);
  return id;
}

void SuspectResolver::SuspectAllUpstreams() {
  for (auto& [url, upstream] : upstreams_) upstream.has_purged = false;
  suspects_.SetPurgedUpstreams({});
}

Status SuspectResolver::UpdateUpstream(const ManifestCache::UpstreamStatus& status,
                                       Upstream& upstream, const std::stop_token& stop_token) {
  const bool had_purged = std::exchange(upstream.has_purged, false);
  if (!status.revision || GetMonotonicTime() < upstream.retry_time) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(status.manifest_text));
  ZENITH_ASSIGN_OR_RETURN(upstream.repository_id,
                          FindRepositoryId(status.url, manifest, stop_token));
  upstream.revision = manifest.revision;
  const uint64_t purge_revision = record_.GetPurgeRevision(*upstream.repository_id);
  // A server that is restarted or restored serves objects before it serves a manifest.
  if (purge_revision > 0 && (!status.last_result.ok() || manifest.revision < purge_revision))
    return OkStatus();
  upstream.has_purged = had_purged || purge_revision == 0;
  if (upstream.has_purged) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const std::optional<uint64_t> completed_revision,
                          FetchCompletedRevision(client_, status.url, stop_token));
  upstream.has_purged = !completed_revision ||
                        *completed_revision >= std::min(purge_revision, manifest.purge_revision);
  return OkStatus();
}

void SuspectResolver::UpdateUpstreams(const std::vector<ManifestCache::UpstreamStatus>& statuses,
                                      const std::stop_token& stop_token) {
  if (!record_.HasPurge()) return;
  std::map<std::string, Upstream> previous_upstreams = std::exchange(upstreams_, {});
  std::set<std::string> purged_urls;
  for (const ManifestCache::UpstreamStatus& status : statuses) {
    Upstream& upstream = upstreams_[status.url] = previous_upstreams[status.url];
    if (!UpdateUpstream(status, upstream, stop_token).ok())
      upstream.retry_time = GetMonotonicTime() + kRetryDelay;
    if (upstream.has_purged) purged_urls.insert(status.url);
  }
  suspects_.SetPurgedUpstreams(purged_urls);
}

bool SuspectResolver::IsRepositoryKnown(const std::string& url) const {
  const auto found = upstreams_.find(url);
  return found != upstreams_.end() && found->second.repository_id;
}

std::string SuspectResolver::FindWitness(const SuspectObjects::Suspect& suspect) const {
  const std::string& url = suspect.upstream_url;
  const Upstream* source = IsRepositoryKnown(url) ? &upstreams_.at(url) : nullptr;
  if (source != nullptr && source->has_purged) return url;
  if (source == nullptr && GetMonotonicTime() < suspect.delivery_time + kUnknownSourceTimeout)
    return "";
  for (const auto& [other_url, other] : upstreams_) {
    if (other.has_purged && (source == nullptr || (other.repository_id == source->repository_id &&
                                                   other.revision >= source->revision))) {
      return other_url;
    }
  }
  return "";
}

Status SuspectResolver::ResolveSuspects(const std::stop_token& stop_token) {
  std::vector<std::pair<SuspectObjects::Suspect, std::string>> queries;
  for (const SuspectObjects::Suspect& suspect : suspects_.ListSuspects()) {
    std::string url = FindWitness(suspect);
    if (!url.empty()) queries.emplace_back(suspect, std::move(url));
    if (queries.size() == kMaxBatchObjectCount) break;
  }
  Mutex mutex;
  std::map<HashPrefix, const SuspectObjects::Suspect*> denied_objects;
  const auto run_query = [&](size_t index) -> Status {
    const auto& [suspect, url] = queries[index];
    ZENITH_ASSIGN_OR_RETURN(
        const HttpClientResponse response,
        SendRequest(client_, url + MakeObjectUrlPath(suspect.hash), ByteRange{0, 1}, stop_token));
    if (response.ToStatus().ok()) {
      suspects_.Remove(suspect.hash);
      // No sibling has kept a copy so far.
      shared_objects_.RecordStore({{suspect.hash, suspect.size}});
      return OkStatus();
    }
    // Otherwise it may be an object of another repository, which must stay cacheable.
    if (IsRepositoryKnown(suspect.upstream_url)) suspects_.Reject(suspect.hash);
    const MutexLock lock(mutex);
    denied_objects[GetHashPrefix(suspect.hash)] = &suspect;
    return OkStatus();
  };
  Status status = RunInParallel(queries.size(), kParallelRequestCount, run_query);
  if (denied_objects.empty()) return status;
  ZENITH_RETURN_IF_ERROR(
      cache_.EraseIf([&](HashPrefix prefix) { return denied_objects.contains(prefix); }));
  for (const auto& [prefix, suspect] : denied_objects)
    suspects_.Remove(suspect->hash, suspect->delivery_time);
  return status;
}

}  // namespace zenith
