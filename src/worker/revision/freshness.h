// How recently the origin has vouched for the revision that a client has adopted.
#pragma once

#include <algorithm>
#include <memory>

#include "base/mutex.h"
#include "format/signed_timestamp.h"
#include "format/trust.h"

namespace zenith {

struct Freshness {
  // True if `age` is known, and at most `max_age` or what the route to the origin explains.
  bool IsWithin(Duration max_age) const;

  // The time in the newest timestamp or, without one, in the manifest. On the origin's clock.
  int64_t vouched_unix_seconds = 0;
  Duration age{0};
  Duration manifest_lifetime{0};
  bool has_timestamp = false;  // Some source has sent one, for whichever manifest.
  // False if the vouched time was in this clock's future on arrival, and has not been seen to
  // advance in real time. `age` is then only a lower bound.
  bool is_age_known = true;
};

// The `max_age` beyond which `zenith status` and `zenith run --tag` report a revision as stale.
inline constexpr std::chrono::seconds kDefaultMaxAge{60};

// Thread-safe.
class FreshnessRecord {
 public:
  // Call before the other methods, and at each adoption.
  void SetManifest(std::shared_ptr<const VerifiedManifest> manifest);
  // `bytes` is not yet verified, and may be empty.
  void OfferTimestamp(std::string_view bytes);
  Freshness GetFreshness() const;

 private:
  void SetVouchedTime(int64_t unix_seconds) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  std::shared_ptr<const VerifiedManifest> manifest_ ABSL_GUARDED_BY(mutex_);
  TimestampSelector selector_ ABSL_GUARDED_BY(mutex_);
  int64_t vouched_unix_seconds_ ABSL_GUARDED_BY(mutex_) = 0;
  MonotonicTime receive_time_ ABSL_GUARDED_BY(mutex_);
  // The first of the latest vouched times that have advanced at the rate of this clock.
  int64_t first_unix_seconds_ ABSL_GUARDED_BY(mutex_) = 0;
  MonotonicTime first_receive_time_ ABSL_GUARDED_BY(mutex_);
  bool is_age_known_ ABSL_GUARDED_BY(mutex_) = true;
  bool has_timestamp_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace zenith
