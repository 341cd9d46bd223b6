// A worker's requests to the trackers of its site: announcements and claims.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "fetch/announcement_log.h"
#include "fetch/source_selector.h"
#include "http/claim_protocol.h"
#include "http/client.h"

namespace zenith {

// Announces at the first fetch, and then at intervals until fetches cease. No
// fetch waits for an announcement. For use on the thread of `http`, which must be stopped before
// this object is destroyed.
class TrackerClient {
 public:
  using PeerCallback = std::function<void(std::span<const Introduction> peers)>;
  // See ClaimPolicy::HandleAssignment.
  using AssignmentCallback = std::function<void(const Assignment* assignment)>;

  // `rack` may be empty.
  TrackerClient(HttpClient& http, SourceSelector& sources, uint16_t port, std::string_view rack,
                PeerCallback on_peers);

  // Call both once per fetch, whatever its source.
  void BeginFetch(ObjectKey object);
  void EndFetch() { log_.EndFetch(GetMonotonicTime()); }

  // If no tracker works, the assignment makes the worker direct. `callback` runs later.
  void SendClaim(Claim claim, AssignmentCallback callback);

 private:
  struct Tracker {
    std::optional<MonotonicTime> announcement_time;  // Of the unanswered one.
    MonotonicTime answer_time;                       // Of its latest answer to anything.
    MonotonicTime claim_retry_time;
    bool is_silent = false;  // It has answered nothing since a claim that timed out.
  };

  // All workers rank them alike, so each tracker knows the whole site.
  std::vector<int> ListTrackers() const;
  HttpClientRequest MakeRequest(int proxy, std::string_view path, std::string body) const;
  void Announce();
  void SendAnnouncement(int proxy, std::string body);
  void HandleIntroductions(const HttpClientResponse& response);

  HttpClient& http_;
  SourceSelector& sources_;
  const uint16_t port_;
  const std::string rack_label_;
  const PeerCallback on_peers_;
  AnnouncementLog log_;
  absl::flat_hash_map<int, Tracker> trackers_;  // By proxy.
  MonotonicTime answer_time_;                   // Of the latest answer to an announcement.
};

}  // namespace zenith
