#include "replica/catch_up.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "http/url.h"
#include "replica/directory_marker.h"
#include "replica/tuning.h"

namespace zenith {
namespace {

bool AppearsCurrent(const NodeStatus& status) {
  return status.is_serving && status.error.empty() &&
         (status.role == kOriginRole ||
          std::ranges::any_of(status.peers, [&](const PeerStatus& upstream) {
            return upstream.error.empty() && upstream.revision >= status.revision;
          }));
}

// Unlike the origin, a replica cannot count on the origin's disk when all replicas have answered.
bool HoldEveryConfirmation(size_t replica_count, std::span<const NodeResponse> responses) {
  const size_t intact_count = std::ranges::count_if(
      responses, [](const NodeResponse& response) { return !response.status.is_stale; });
  return HasOverlap(replica_count, responses) && intact_count >= GetMajority(replica_count);
}

// A replica accepts `epoch` even if its lost disk held a later one.
bool IsEpochCurrent(size_t replica_count, std::vector<NodeResponse> responses, const Epoch& epoch) {
  if (CountEpochHolders(responses, epoch) >= replica_count) return true;
  std::erase_if(responses,
                [](const NodeResponse& response) { return response.status.is_epoch_unverified; });
  return CountEpochHolders(responses, epoch) >= GetConfirmationQuorum(replica_count);
}

}  // namespace

std::vector<std::string> CatchUp::ListSourceUrls() const {
  std::vector<std::string> urls = upstreams_.ListUrls();
  for (std::string& url : epochs_.GetReplicaUrls()) {
    if (std::ranges::count(urls, url) == 0) urls.push_back(std::move(url));
  }
  return urls;
}

std::vector<std::string> CatchUp::GetDiscoveredUrls() const {
  const MutexLock lock(mutex_);
  return discovered_urls_;
}

std::vector<std::string> CatchUp::LoadDiscoveredUrls() const {
  const std::string text = ReadFile(repository_.file_system(), GetListPath(), kMiB).value_or("");
  std::vector<std::string> urls;
  for (const std::string_view line : SplitText(text, '\n')) {
    if (NormalizeUrl(line).ok()) urls.emplace_back(line);
  }
  return urls;
}

void CatchUp::DiscoverReplicas(const NodeStatus& status) {
  const bool is_origin = status.role == kOriginRole;
  // A mirror passes on a list without its epoch, so any epoch takes precedence.
  const uint64_t mirror_limit = is_origin || status.replica_urls.empty() ? 0 : 1;
  const uint64_t limit = status.epoch ? status.epoch->limit : mirror_limit;
  // Until an origin has recovered, its list is only what its options say.
  const bool is_unverified = is_origin && !AppearsCurrent(status);
  MutexLock lock(mutex_);
  if (is_unverified ? replica_urls_limit_ == 0
                    : limit > replica_urls_limit_ || (is_origin && limit == replica_urls_limit_)) {
    replica_urls_ = status.replica_urls;
    replica_urls_limit_ = is_unverified ? 0 : limit;
    if (is_unverified || std::exchange(discovered_urls_, replica_urls_) == replica_urls_) return;
    lock.unlock();
    if (replica_urls_.empty()) RemoveMarker(repository_, kReachedQuorumMarker).IgnoreError();
    const Status write = WriteFileDurably(repository_.file_system(), GetListPath(),
                                          fmt::format("{}\n", fmt::join(replica_urls_, "\n")));
    if (!write.ok()) LogWarning("cannot record the confirming replicas: {}", write);
  }
}

void CatchUp::RecordQuorum(std::span<const NodeResponse> responses) {
  if (discovered_urls_.empty() || !HoldEveryConfirmation(discovered_urls_.size(), responses))
    return;
  // After a failure, UpdateDiscoveredUrls repeats this.
  StoreMarker(repository_, kReachedQuorumMarker).IgnoreError();
}

bool CatchUp::RecordResponses(const std::vector<std::string>& urls,
                              std::span<const NodeResponse> responses, const NodeStatus& self) {
  size_t other_url_count = 0;
  for (const NodeResponse& response : responses) {
    DiscoverReplicas(response.status);
    if (response.status.instance != self.instance)
      other_url_count += 1 + response.other_urls.size();
  }
  if (GetReplicaUrls() != urls) return false;
  RecordQuorum(responses);
  if (replica_urls_limit_ > 0 && other_url_count == urls.size()) {
    // After a failure, the next start checks again.
    membership_.RecordMirrorRole(self.epoch).IgnoreError();
  }
  return true;
}

void CatchUp::CheckMembership(const NodeStatus& self) {
  if (self.epoch) DiscoverReplicas(self);
  const std::vector<std::string> urls = replica_urls_;
  const auto is_sufficient = [](std::span<const NodeResponse>) { return false; };
  RecordResponses(urls, synchronizer_.QueryOwnNodes(http_, urls, {}, is_sufficient).responses,
                  self);
}

void CatchUp::UpdateDiscoveredUrls(const FollowerProgress& progress) {
  std::vector<std::string> urls;
  for (const PeerStatus& upstream : progress.upstreams) {
    if (upstream.error.empty()) urls.push_back(upstream.url);
  }
  if (urls.empty() || GetMonotonicTime() < next_discovery_time_) return;
  const auto is_sufficient = [](std::span<const NodeResponse>) { return false; };
  const StatusQueryResult query = synchronizer_.QueryOwnNodes(http_, urls, {}, is_sufficient);
  for (const NodeResponse& response : query.responses) DiscoverReplicas(response.status);
  if (!discovered_urls_.empty() && !HasMarker(repository_, kReachedQuorumMarker)) {
    RecordQuorum(synchronizer_.QueryOwnNodes(http_, discovered_urls_, {}, is_sufficient).responses);
  }
  // An outdated list leads to the current one, but an empty one does not. A web server has no
  // status.
  if (!discovered_urls_.empty() || query.responses.empty()) {
    next_discovery_time_ = GetMonotonicTime() + replica_tuning::kDiscoveryInterval;
  }
}

bool CatchUp::HoldsManifestOf(const NodeResponse& upstream, const NodeStatus& self) const {
  return AppearsCurrent(upstream.status) &&
         self.revision >= first_statuses_.at(upstream.url).revision;
}

Status CatchUp::CatchUpAsMirror(const FollowerProgress& progress, const NodeStatus& self,
                                std::span<const NodeResponse> upstreams) const {
  if (!self.epoch && membership_.MayConfirm() &&
      !(replica_urls_.empty() && progress.has_reached_origin)) {
    return UnavailableError("the epoch record is corrupt; waiting for the origin or its replicas");
  }
  if (std::ranges::any_of(upstreams, [&](const NodeResponse& upstream) {
        return HoldsManifestOf(upstream, self);
      })) {
    return OkStatus();
  }
  if (HasMarker(repository_, kReachedQuorumMarker)) {
    return UnavailableError(
        "waiting for an upstream that serves a current manifest, or for a quorum of the confirming "
        "replicas; to serve a manifest that may be old, delete {}",
        Quote(fmt::format("{}/{}", repository_.state_directory(), kReachedQuorumMarker)));
  }
  const bool has_reached_upstream =
      replica_urls_.empty() && (progress.has_reached_origin || progress.has_reached_copy);
  // A node with an epoch and `replica_urls_` is not taken for a mirror: it may be a confirming
  // replica that cannot reach its own URL.
  const bool is_intact_mirror = self.revision && !repository_.IsRestoredCopy() &&
                                !HasMarker(repository_, kFirstSyncMarker) &&
                                (!membership_.MayConfirm() || replica_urls_.empty());
  return has_reached_upstream || is_intact_mirror
             ? OkStatus()
             : UnavailableError("waiting for an upstream that serves a current manifest");
}

Status CatchUp::TryToCatchUp(const FollowerProgress& progress, const NodeStatus& self) {
  if (!progress.has_reached_origin && !progress.has_tried_every_upstream) {
    return UnavailableError("syncing with the upstreams");
  }
  const auto has_replica_list = [&](std::span<const NodeResponse> responses) {
    return (self.epoch && !progress.has_reached_origin) ||
           std::ranges::any_of(responses, [](const NodeResponse& response) {
             return response.status.role == kOriginRole;
           });
  };
  const StatusQueryResult upstreams =
      synchronizer_.QueryOwnNodes(http_, upstreams_.ListUrls(), {}, has_replica_list);
  if (self.epoch) DiscoverReplicas(self);
  const NodeStatus* origin = nullptr;
  for (const NodeResponse& upstream : upstreams.responses) {
    const NodeStatus& status = upstream.status;
    DiscoverReplicas(status);
    NodeStatus& first = first_statuses_[upstream.url];
    const bool is_first = first.instance != status.instance || first.epoch != status.epoch;
    if (is_first && AppearsCurrent(status)) first = status;
    if (status.role == kOriginRole && status.epoch && HoldsManifestOf(upstream, self) &&
        (origin == nullptr || status.epoch->limit > origin->epoch.value_or(Epoch()).limit)) {
      origin = &status;
    }
  }

  const std::vector<std::string> replica_urls = GetReplicaUrls();
  if (replica_urls.empty()) return CatchUpAsMirror(progress, self, upstreams.responses);
  bool is_listed = self.epoch && membership_.MayConfirm() && self.replica_urls == replica_urls;
  const auto is_own = [&](const NodeResponse& response) {
    return response.status.instance == self.instance;
  };
  // Counts `self` as a response if this replica is listed, since it may be unable to reach its own
  // public URL.
  const auto add_self = [&](std::span<const NodeResponse> responses) {
    std::vector<NodeResponse> result(responses.begin(), responses.end());
    if (is_listed && std::ranges::none_of(result, is_own)) result.push_back({"", self});
    return result;
  };
  const auto is_origin_current = [&](std::span<const NodeResponse> responses) {
    return origin != nullptr && origin->epoch &&
           IsEpochCurrent(replica_urls.size(), add_self(responses), *origin->epoch);
  };
  const auto is_sufficient = [&](std::span<const NodeResponse> responses) {
    return is_origin_current(responses) ||
           HoldEveryConfirmation(replica_urls.size(), add_self(responses));
  };
  StatusQueryResult query = synchronizer_.QueryOwnNodes(http_, replica_urls, {}, is_sufficient);
  if (!RecordResponses(replica_urls, query.responses, self)) {
    return UnavailableError("the list of replicas has changed");
  }
  is_listed =
      (is_listed && membership_.MayConfirm()) || std::ranges::any_of(query.responses, is_own);
  if (is_origin_current(query.responses)) return OkStatus();
  const size_t response_count = query.responses.size();
  synchronizer_.SyncToResponses(query);
  if (is_sufficient(query.responses)) return OkStatus();
  if (query.responses.size() == response_count) {
    // Before the first epoch, no replica has confirmed anything.
    const bool has_epoch =
        replica_urls_limit_ > 0 ||
        std::ranges::any_of(upstreams.responses, [](const NodeResponse& upstream) {
          return upstream.status.epoch.has_value();
        });
    if (!has_epoch && progress.has_reached_origin) return OkStatus();
    if (!is_listed) return CatchUpAsMirror(progress, self, upstreams.responses);
  }
  if (HasOverlap(replica_urls.size(), add_self(query.responses))) {
    return UnavailableError(
        "waiting for the origin, because too many replicas have an empty or restored directory");
  }
  return UnavailableError("waiting for the origin, or for more than {} of {} replicas: {}",
                          add_self(query.responses).size(), replica_urls.size(),
                          fmt::join(query.errors, "; "));
}

}  // namespace zenith
