#include "proxy/peer_tracker.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <cmath>

#include "http/url.h"
#include "proxy/metrics.h"
#include "proxy/tuning.h"

namespace zenith {
namespace {

using namespace proxy_tuning;

constexpr size_t kMaxDraws = 8 * kMaxPeersPerResponse;

}  // namespace

HttpResponse PeerTracker::HandleRequest(const HttpRequest& request) {
  const StatusOr<Announcement> announcement = DecodeAnnouncement(request.body);
  if (!announcement.ok()) return MakeErrorResponse(announcement.status());
  const std::vector<std::string> peers =
      Announce(HostPort{request.client_address, announcement->port}.ToString(), *announcement,
               GetMonotonicTime());
  ProxyMetrics::Get().peer_announcements.Increment();
  ProxyMetrics::Get().peer_introductions.Increment(static_cast<double>(peers.size()));
  return MakeTextResponse(200, absl::StrJoin(peers, "\n"));
}

std::vector<std::string> PeerTracker::Announce(const std::string& address,
                                               const Announcement& announcement,
                                               MonotonicTime now) {
  const MutexLock lock(mutex_);
  const WorkerId id = RegisterWorker(address, now);
  std::vector<std::shared_ptr<Holders>> shared_objects;
  for (const ObjectKey object : announcement.objects) {
    std::shared_ptr<Holders> holders = AddHolder(object, id, now);
    if (holders->size() > 1) shared_objects.push_back(std::move(holders));
  }
  if (!UpdateLoad(announcement.wait_time, now) || shared_objects.empty()) return {};

  std::vector<std::string> peers;
  for (size_t draw = 0; draw < kMaxDraws && peers.size() < kMaxPeersPerResponse; ++draw) {
    const Holders& holders = *shared_objects[draw % shared_objects.size()];
    const Worker* peer = FindWorker(holders[random_() % holders.size()], now);
    if (peer != nullptr && peer->id != id && std::ranges::count(peers, peer->address) == 0) {
      peers.push_back(peer->address);
    }
  }
  return peers;
}

bool PeerTracker::UpdateLoad(Duration wait_time, MonotonicTime now) {
  now = std::max(now, load_time_);
  load_ *= std::exp(-ToSeconds(now - std::exchange(load_time_, now)) / kLoadAverageSeconds);
  load_ += ToSeconds(wait_time) / kLoadAverageSeconds;
  if (load_ >= load_threshold_) introduction_end_time_ = now + kMinIntroductionTime;
  return now < introduction_end_time_;
}

PeerTracker::WorkerId PeerTracker::RegisterWorker(const std::string& address, MonotonicTime now) {
  const auto [found, is_new] = ids_by_address_.try_emplace(address, next_id_);
  const WorkerId id = found->second;
  if (is_new && workers_.size() < kMaxWorkers) workers_.emplace_back();
  Worker& worker = workers_[id % kMaxWorkers];
  if (is_new) {
    ids_by_address_.erase(worker.address);
    worker = {next_id_++, address};
  }
  worker.announcement_time = now;
  return id;
}

const PeerTracker::Worker* PeerTracker::FindWorker(WorkerId id, MonotonicTime now) const {
  const Worker& worker = workers_[id % kMaxWorkers];
  const bool is_current = worker.id == id && now - worker.announcement_time < kAnnouncementLifetime;
  return is_current ? &worker : nullptr;
}

std::shared_ptr<PeerTracker::Holders> PeerTracker::AddHolder(ObjectKey object, WorkerId id,
                                                             MonotonicTime now) {
  std::shared_ptr<Holders> holders = holders_.Find(object).value_or(nullptr);
  if (holders == nullptr) {
    holders = std::make_shared<Holders>();
    holders_.Insert(object, holders, 1);
  }
  const auto is_expired = [&](WorkerId holder) {
    mutex_.AssumeHeld();
    return FindWorker(holder, now) == nullptr;
  };
  // Sampling makes the cost of a scan proportional to the number of holders that it removes.
  if (!holders->empty() && is_expired((*holders)[random_() % holders->size()])) {
    std::erase_if(*holders, is_expired);
  }
  if (std::ranges::find(*holders, id) != holders->end()) return holders;
  if (holders->size() < kMaxHoldersPerObject) {
    holders->push_back(id);
  } else {
    (*holders)[random_() % holders->size()] = id;
  }
  return holders;
}

}  // namespace zenith
