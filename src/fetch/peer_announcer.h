// Tells the proxies what a worker is fetching, and learns of peers in return.
#pragma once

#include <deque>
#include <functional>

#include "base/mutex.h"
#include "fetch/source_selector.h"
#include "http/client.h"
#include "http/peer_protocol.h"

namespace zenith {

// Announces at the first fetch, and then once per kAnnouncementInterval until fetches cease. No
// fetch waits for an announcement. Thread-safe. Stop `http` before destroying this object.
class PeerAnnouncer {
 public:
  // Receives a "HOST:PORT", on the thread of `http`.
  using PeerCallback = std::function<void(const std::string& address)>;

  PeerAnnouncer(HttpClient& http, const SourceSelector& sources, uint16_t port,
                PeerCallback on_peer)
      : http_(http), sources_(sources), port_(port), on_peer_(std::move(on_peer)) {}

  // Call both once per fetch, whatever its source.
  void BeginFetch(const Hash& object);
  void EndFetch();

 private:
  void AccumulateWaitTime() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Announce();
  void SendAnnouncement(int proxy, const std::string& body);

  HttpClient& http_;
  const SourceSelector& sources_;
  const uint16_t port_;
  const PeerCallback on_peer_;
  absl::flat_hash_set<int> awaited_proxies_;  // Belongs to the thread of `http_`.

  Mutex mutex_;
  bool is_scheduled_ ABSL_GUARDED_BY(mutex_) = false;
  size_t fetch_count_ ABSL_GUARDED_BY(mutex_) = 0;
  Duration wait_time_ ABSL_GUARDED_BY(mutex_){0};
  MonotonicTime accumulation_time_ ABSL_GUARDED_BY(mutex_);
  std::deque<ObjectKey> objects_ ABSL_GUARDED_BY(mutex_);  // The latest first.
};

}  // namespace zenith
