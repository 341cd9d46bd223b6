// How many fetches from one upstream may be in progress.
#pragma once

#include <cstdint>

#include "base/text.h"

namespace zenith {

enum class MissPriority { kDemand, kHint };

// Not thread-safe.
class FetchWindow {
 public:
  static constexpr int kMaxFetches = 192;

  bool HasRoom(MissPriority priority) const {
    return fetch_count_ < (priority == MissPriority::kDemand ? kMaxFetches : 16);
  }
  void RecordStart() { ++fetch_count_; }
  void RecordFinish() { --fetch_count_; }
  bool IsIdle() const { return fetch_count_ == 0; }

 private:
  int fetch_count_ = 0;
};

}  // namespace zenith
