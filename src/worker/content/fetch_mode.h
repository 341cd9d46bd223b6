#pragma once

#include "base/status.h"

namespace zenith {

enum class FetchMode {
  kBlocking,
  // Uses memory and the disk cache only. Otherwise it returns an error for which IsWouldBlock is
  // true, and may start the fetch; repeat the call with kBlocking.
  kNonBlocking,
};

inline Status MakeWouldBlockError() { return {StatusCode::kAborted, {}}; }
inline bool IsWouldBlock(const Status& status) { return absl::IsAborted(status); }

// Prepares the error of a fetch for a reader. A verified reference proves that the object exists,
// so kNotFound must not pass for "absent", and no server's answer may pass for a would-block error.
inline Status ConvertFetchError(const Status& error) {
  if (!absl::IsNotFound(error) && !IsWouldBlock(error)) return error;
  return UnavailableError("{}", error);
}

}  // namespace zenith
