#include "fetch/peer_announcer.h"

#include <algorithm>

#include "base/text.h"

namespace zenith {
namespace {

// All workers announce to the same proxies, each of which thus knows the whole site.
constexpr size_t kTrackerCount = 2;
constexpr std::chrono::seconds kAnnouncementTimeout{5};

}  // namespace

void PeerAnnouncer::BeginFetch(const Hash& object) {
  const ObjectKey key = object.GetPrefix();
  const MutexLock lock(mutex_);
  AccumulateWaitTime();
  ++fetch_count_;
  if (std::ranges::find(objects_, key) == objects_.end()) objects_.push_front(key);
  if (objects_.size() > kMaxAnnouncedObjects) objects_.pop_back();
  if (!std::exchange(is_scheduled_, true)) http_.Post([this] { Announce(); });
}

void PeerAnnouncer::EndFetch() {
  const MutexLock lock(mutex_);
  AccumulateWaitTime();
  --fetch_count_;
}

void PeerAnnouncer::AccumulateWaitTime() {
  const MonotonicTime now = GetMonotonicTime();
  if (fetch_count_ > 0) wait_time_ += now - accumulation_time_;
  accumulation_time_ = now;
}

void PeerAnnouncer::Announce() {
  MutexLock lock(mutex_);
  AccumulateWaitTime();
  is_scheduled_ = fetch_count_ > 0 || wait_time_ > Duration(0);
  if (!is_scheduled_) return;
  const Announcement announcement{
      port_,
      std::chrono::round<std::chrono::milliseconds>(std::exchange(wait_time_, {})),
      {objects_.begin(), objects_.end()}};
  // A worker that is stalled at an overloaded proxy requests nothing new, but needs peers most.
  objects_.resize(1);
  lock.unlock();

  const std::string body = EncodeAnnouncement(announcement);
  std::vector<int> proxies = sources_.RankProxies(Hash());
  std::erase_if(proxies, [this](int proxy) {
    // A backup proxy would introduce the workers of another site.
    return !sources_.IsZenithProxy(proxy) || sources_.IsBackupProxy(proxy);
  });
  proxies.resize(std::min(proxies.size(), kTrackerCount));
  for (const int proxy : proxies) SendAnnouncement(proxy, body);
  http_.Schedule(kAnnouncementInterval, [this] { Announce(); });
}

void PeerAnnouncer::SendAnnouncement(int proxy, const std::string& body) {
  if (!awaited_proxies_.insert(proxy).second) return;
  http_.Start({.method = "POST",
               .url = sources_.proxy_url(proxy) + std::string(kPeersUrlPath),
               .body = body,
               .max_response_bytes = 4 * kKiB,
               .total_timeout = kAnnouncementTimeout},
              [this, proxy](const StatusOr<HttpClientResponse>& response) {
                awaited_proxies_.erase(proxy);
                if (!response.ok() || response->status != 200) return;
                for (const std::string_view line : SplitText(response->body, '\n')) {
                  const StatusOr<HostPort> address = ParseHostPort(line);
                  if (address.ok() && !address->host.empty()) on_peer_(address->ToString());
                }
              });
}

}  // namespace zenith
