#include "proxy/grant_window.h"

#include <algorithm>

#include "proxy/tuning.h"

namespace zenith {

using namespace proxy_tuning;  // NOLINT(google-build-using-namespace)

void GrantWindow::RecordClaim(std::optional<Duration> response_time, MonotonicTime now) {
  if (now - report_time_ > kResponseReportLifetime) *this = {};
  if (!response_time) return;
  report_time_ = now;
  response_time_ += (std::min(*response_time, kMaxReportedResponseTime) - response_time_) / 4;
  window_bytes_ = std::clamp(
      *response_time < kTargetResponseTime ? window_bytes_ * 9 / 8 : window_bytes_ * 3 / 4,
      kMinGrantWindowBytes, kMaxGrantWindowBytes);
}

}  // namespace zenith
