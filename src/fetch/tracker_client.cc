#include "fetch/tracker_client.h"

#include <algorithm>

#include "base/logging.h"
#include "base/text.h"
#include "fetch/tuning.h"
#include "http/fetch_protocol.h"

namespace zenith {
namespace {

constexpr size_t kTrackerCount = 2;
constexpr std::chrono::seconds kAnnouncementTimeout{5};

}  // namespace

TrackerClient::TrackerClient(HttpClient& http, SourceSelector& sources, uint16_t port,
                             std::string_view rack, PeerCallback on_peers)
    : http_(http),
      sources_(sources),
      port_(port),
      // A digest, so that any name is a valid header value.
      rack_label_(rack.empty() ? "" : std::to_string(ComputeHash(rack).GetPrefix())),
      on_peers_(std::move(on_peers)) {}

void TrackerClient::BeginFetch(ObjectKey object) {
  if (log_.BeginFetch(object, GetMonotonicTime())) http_.Post([this] { Announce(); });
}

std::vector<int> TrackerClient::ListTrackers() const {
  std::vector<int> proxies = sources_.RankProxies(Hash());
  std::erase_if(proxies, [this](int proxy) {
    // A backup proxy would introduce the workers of another site.
    return !sources_.IsZenithProxy(proxy) || sources_.IsBackupProxy(proxy);
  });
  proxies.resize(std::min(proxies.size(), kTrackerCount));
  return proxies;
}

HttpClientRequest TrackerClient::MakeRequest(int proxy, std::string_view path,
                                             std::string body) const {
  HttpClientRequest request{.method = "POST",
                            .url = sources_.proxy_url(proxy) + std::string(path),
                            .body = std::move(body),
                            .max_response_bytes = kMaxAssignmentBytes,
                            .total_timeout = kAnnouncementTimeout};
  if (!rack_label_.empty()) request.headers.Add(kRackHeader, rack_label_);
  return request;
}

void TrackerClient::Announce() {
  std::optional<Announcement> announcement = log_.TakeAnnouncement(GetMonotonicTime());
  if (!announcement) return;
  announcement->port = port_;
  for (const int proxy : ListTrackers()) SendAnnouncement(proxy, EncodeAnnouncement(*announcement));
  http_.Schedule(kAnnouncementInterval, [this] { Announce(); });
}

void TrackerClient::SendAnnouncement(int proxy, std::string body) {
  const MonotonicTime start_time = GetMonotonicTime();
  if (!announcement_times_.emplace(proxy, start_time).second) return;
  http_.Start(MakeRequest(proxy, kPeersUrlPath, std::move(body)),
              [this, proxy](const StatusOr<HttpClientResponse>& response) {
                announcement_times_.erase(proxy);
                if (!response.ok() || response->status != 200) return;
                answer_time_ = GetMonotonicTime();
                HandleIntroductions(*response);
              });
  // A worker that gets all blocks from peers would otherwise learn of a paused proxy only with its
  // first grant, and each new grantee would stall the storm again.
  http_.Schedule(kStallTime, [this, proxy, start_time] {
    const auto found = announcement_times_.find(proxy);
    if (found == announcement_times_.end() || found->second != start_time ||
        answer_time_ < start_time + kAnnouncementInterval) {
      return;
    }
    sources_.ReportProxyFailure(
        proxy, DeadlineExceededError("no answer to an announcement in {} ms", kStallTime.count()),
        GetMonotonicTime());
  });
}

void TrackerClient::HandleIntroductions(const HttpClientResponse& response) {
  const uint64_t near_count = response.headers.GetNumber(kNearPeersHeader).value_or(0);
  std::vector<Introduction> peers;
  for (const std::string_view line : SplitText(response.body, '\n')) {
    const StatusOr<HostPort> address = ParseHostPort(line);
    if (address.ok() && !address->host.empty())
      peers.push_back({address->ToString(), peers.size() < near_count});
  }
  if (!peers.empty()) on_peers_(peers);
}

void TrackerClient::SendClaim(Claim claim, AssignmentCallback callback) {
  const std::vector<int> proxies = ListTrackers();
  const auto proxy = std::ranges::find_if(proxies, [this](int candidate) {
    return claim_retry_times_[candidate] <= GetMonotonicTime();
  });
  if (proxy == proxies.end()) {
    http_.Post([callback = std::move(callback)] {
      const Assignment assignment;
      callback(&assignment);
    });
    return;
  }
  claim.port = port_;
  HttpClientRequest request = MakeRequest(*proxy, kClaimsUrlPath, EncodeClaim(claim));
  request.total_timeout = fetch_tuning::kClaimTimeout;
  http_.Start(std::move(request), [this, proxy = *proxy, is_last = proxy + 1 == proxies.end(),
                                   block_count = claim.blocks.size(),
                                   callback = std::move(callback)](const auto& response) {
    const Status status = response.ok() ? response->ToStatus() : response.status();
    const StatusOr<Assignment> assignment =
        status.ok() ? DecodeAssignment(response->body, block_count) : status;
    if (assignment.ok()) return callback(&*assignment);
    LogDebug("claim at {}: {}", sources_.proxy_url(proxy), assignment.status());
    // A proxy of version 0.4.0 answers with status 404. The last tracker is kept after a timeout,
    // which a saturated link can cause.
    if (!is_last || !absl::IsDeadlineExceeded(status))
      claim_retry_times_[proxy] = GetMonotonicTime() + fetch_tuning::kTrackerFailureLifetime;
    callback(nullptr);
  });
}

}  // namespace zenith
