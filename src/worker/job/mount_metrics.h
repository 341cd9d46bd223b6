// The metrics of all mounts of a machine, as one Prometheus exposition.
#pragma once

#include <future>
#include <map>
#include <span>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

struct MountMetrics {
  std::string mount_point;
  std::string repository;  // Empty if the mount has never answered.
  std::string text;        // Empty if it does not answer now.
};

// Returns the samples of `mounts`, grouped by family, with the labels `mount_point` and
// `repository`. Adds zenith_mount_responding.
std::string MergeMountMetrics(std::span<const MountMetrics> mounts);

// Thread-safe.
class MountMetricsCollector {
 public:
  // Asks each mount of this user or the system, and waits up to `timeout` for all of them. A mount
  // that does not answer keeps one thread, and gets no further request meanwhile.
  StatusOr<std::string> CollectMetrics(Duration timeout);

 private:
  struct Request {
    std::shared_future<MountMetrics> result;
    std::string repository;
  };

  Mutex mutex_;
  // By device number and mount point.
  std::map<std::pair<dev_t, std::string>, Request> requests_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
