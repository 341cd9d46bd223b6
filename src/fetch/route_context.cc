#include "fetch/route_context.h"

namespace zenith {

bool RouteContext::RecordSlowWait(MonotonicTime now) {
  if (now < budget_.next_time) return false;
  if ((budget_.wait_time += fetch_tuning::kCheckInterval) < fetch_tuning::kMinSlowWaitTime)
    return false;
  if (now - budget_.next_time > fetch_tuning::kMaxComparisonInterval) budget_ = {};
  budget_.wait_time = {};
  budget_.next_time = now + budget_.interval;
  budget_.interval = std::min(fetch_tuning::kComparisonIntervalFactor * budget_.interval,
                              fetch_tuning::kMaxComparisonInterval);
  return true;
}

}  // namespace zenith
