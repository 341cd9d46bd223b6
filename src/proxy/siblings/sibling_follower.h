// Polls the logs of a proxy's siblings, and copies the objects that it should hold.
#pragma once

#include <deque>
#include <list>
#include <nlohmann/json_fwd.hpp>

#include "proxy/parts/part_fetcher.h"

namespace zenith {

// The first poll reads a sibling's whole log, which fills a restarted or added proxy. The polls
// also tell `siblings` which of them respond. Thread-safe. Stop `client`, and the client of
// `fetcher`, before destroying it.
class SiblingFollower {
 public:
  // `follow_upstream` receives the upstreams of a sibling before its objects are copied.
  SiblingFollower(SiblingSet& siblings, SharedObjectLog& log, const PartCache& cache,
                  PartFetcher& fetcher, HttpClient& client,
                  std::function<void(const std::string& url)> follow_upstream);

  // Returns the "siblings" member of the proxy's status.
  nlohmann::json DescribeSiblings() const;

 private:
  struct Follower {
    std::string url;
    LogCursor cursor;
    uint64_t applied_inventory_count = 0;  // Of the cache, when `cursor` was last reset.
    Status last_result = UnavailableError("it has not responded yet");
    std::deque<ObjectPart> queued_parts;  // About two pages at most.
    size_t running_copy_count = 0;
    bool may_copy = false;  // False from a failed copy or poll until the next successful poll.
    bool is_self = false;
    LogThrottle log_throttle{std::chrono::minutes(10), 1};
  };

  void Poll(Follower& follower);
  void HandlePage(Follower& follower, const StatusOr<SharedObjectPage>& page);
  void StartCopies(Follower& follower) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  SiblingSet& siblings_;
  SharedObjectLog& log_;
  const PartCache& cache_;
  PartFetcher& fetcher_;
  HttpClient& client_;
  const std::function<void(const std::string& url)> follow_upstream_;

  mutable Mutex mutex_;  // Guards the elements of `followers_`, except for their `url`.
  std::list<Follower> followers_;
};

}  // namespace zenith
