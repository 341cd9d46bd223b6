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
  http_.Schedule(log_.interval(), [this] { Announce(); });
}

void TrackerClient::SendAnnouncement(int proxy, std::string body) {
  const MonotonicTime start_time = GetMonotonicTime();
  if (trackers_[proxy].announcement_time) return;
  trackers_[proxy].announcement_time = start_time;
  http_.Start(MakeRequest(proxy, kPeersUrlPath, std::move(body)),
              [this, proxy](const StatusOr<HttpClientResponse>& response) {
                Tracker& tracker = trackers_[proxy];
                tracker.announcement_time.reset();
                if (!response.ok() || response->status != 200) return;
                answer_time_ = tracker.answer_time = GetMonotonicTime();
                tracker.is_silent = false;
                HandleIntroductions(*response);
              });
  // A worker that gets all blocks from peers would otherwise learn of a paused proxy only with its
  // first grant, and each new grantee would stall the storm again.
  const auto timeout = kStallTime + log_.interval() - kAnnouncementInterval;
  http_.Schedule(timeout, [this, proxy, start_time, timeout] {
    const Tracker& tracker = trackers_[proxy];
    // An earlier response may have been sent before the pause.
    const MonotonicTime silence_time = start_time + kAnnouncementInterval;
    if (tracker.announcement_time != start_time || tracker.answer_time > silence_time ||
        sources_.HasProxyRespondedSince(proxy, silence_time) || answer_time_ < silence_time) {
      return;
    }
    sources_.ReportProxyFailure(
        proxy, DeadlineExceededError("no answer to an announcement in {} ms", timeout.count()),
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
  const MonotonicTime now = GetMonotonicTime();
  std::vector<int> proxies = ListTrackers();
  std::erase_if(proxies, [&](int proxy) { return trackers_[proxy].claim_retry_time > now; });
  // The last tracker is asked even if it is silent, which a saturated link can cause.
  if (proxies.size() > 1 && trackers_[proxies.front()].is_silent) proxies.erase(proxies.begin());
  if (proxies.empty()) {
    http_.Post([callback = std::move(callback)] {
      const Assignment assignment;
      callback(&assignment);
    });
    return;
  }
  claim.port = port_;
  const int proxy = proxies.front();
  const bool is_unproven =
      proxies.size() > 1 && now - trackers_[proxy].answer_time > fetch_tuning::kPeerExpiryTime;
  HttpClientRequest request = MakeRequest(proxy, kClaimsUrlPath, EncodeClaim(claim));
  request.total_timeout =
      is_unproven ? fetch_tuning::kFirstClaimTimeout
                  : fetch_tuning::kClaimTimeout + log_.interval() - kAnnouncementInterval;
  http_.Start(std::move(request), [this, proxy, start_time = now, block_count = claim.blocks.size(),
                                   callback = std::move(callback)](const auto& response) {
    const Status status = response.ok() ? response->ToStatus() : response.status();
    const StatusOr<Assignment> assignment =
        status.ok() ? DecodeAssignment(response->body, block_count) : status;
    Tracker& tracker = trackers_[proxy];
    if (assignment.ok()) {
      tracker.answer_time = GetMonotonicTime();
      tracker.is_silent = false;
      log_.RecordAssignment(*assignment);
      return callback(&*assignment);
    }
    LogDebug("claim at {}: {}", sources_.proxy_url(proxy), assignment.status());
    // Each tracker has leases of its own, so a lost packet must not send a worker to the other for
    // long. A proxy of version 0.4.0 answers with status 404.
    if (absl::IsDeadlineExceeded(status)) {
      tracker.is_silent = tracker.answer_time < start_time;
    } else {
      tracker.claim_retry_time = GetMonotonicTime() + fetch_tuning::kTrackerFailureLifetime;
    }
    callback(nullptr);
  });
}

}  // namespace zenith
