// The proxy's part in peer exchange: it introduces workers that fetch the same objects, and lets
// only one of them fetch a block from saturated proxies.
#pragma once

#include "base/mutex.h"
#include "http/message.h"
#include "proxy/direct_admission.h"
#include "proxy/grant_window.h"
#include "proxy/peer_directory.h"

namespace zenith {

// The site's load is the mean number of workers that are waiting for a fetch. It rises both with
// demand and with slow proxies, and needs no knowledge of their capacity. The tracker's state is
// disposable: after its loss, each block in progress is granted once more.
//
// Only the Handle methods read a clock. Thread-safe.
class PeerTracker {
 public:
  // Introduces workers from a load of `load_threshold`, and for a few seconds afterwards. That many
  // workers need grants, until the proxies have proved fast enough for them.
  explicit PeerTracker(uint64_t load_threshold, uint32_t seed = std::random_device()());

  HttpResponse HandleAnnouncement(const HttpRequest& request);
  HttpResponse HandleClaim(const HttpRequest& request);

  // Records the announcement of the worker at `address`, and returns its peers, near ones first.
  std::vector<Introduction> Announce(const std::string& address, RackId rack,
                                     const Announcement& announcement, MonotonicTime now);
  Assignment AssignBlocks(const std::string& address, RackId rack, const Claim& claim,
                          MonotonicTime now);

 private:
  // Returns true if the site is loaded.
  bool UpdateLoad(Duration wait_time, MonotonicTime now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const uint64_t load_threshold_;

  Mutex mutex_;
  double load_ ABSL_GUARDED_BY(mutex_) = 0;
  MonotonicTime load_time_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime introduction_end_time_ ABSL_GUARDED_BY(mutex_);
  std::minstd_rand random_ ABSL_GUARDED_BY(mutex_);
  PeerDirectory directory_ ABSL_GUARDED_BY(mutex_){random_};
  BlockLeases leases_ ABSL_GUARDED_BY(mutex_);
  GrantWindow window_ ABSL_GUARDED_BY(mutex_);
  DirectAdmission admission_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
