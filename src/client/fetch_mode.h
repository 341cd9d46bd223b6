#pragma once

#include "base/status.h"

namespace zenith {

enum class FetchMode {
  kBlocking,
  // Uses memory and the disk cache only, for a bounded amount of work. Otherwise it starts the
  // fetch and returns an error for which IsWouldBlock is true; repeat the call with kBlocking.
  kNonBlocking,
};

inline Status MakeWouldBlockError() { return {StatusCode::kAborted, {}}; }
inline bool IsWouldBlock(const Status& status) { return absl::IsAborted(status); }

}  // namespace zenith
