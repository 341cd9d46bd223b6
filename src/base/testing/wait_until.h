#pragma once

#include <functional>

#include "base/clock.h"

namespace zenith {

// Returns false if `condition` has not become true within a minute.
[[nodiscard]] inline bool WaitUntil(const std::function<bool()>& condition) {
  return PollUntil(condition, std::chrono::minutes(1), std::chrono::milliseconds(1));
}

}  // namespace zenith
