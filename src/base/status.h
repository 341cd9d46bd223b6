// Error handling. Every fallible function returns Status or StatusOr<T>.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/format.h>

#include <string>
#include <string_view>
#include <utility>

namespace zenith {

using absl::OkStatus;
using absl::Status;
using absl::StatusCode;
using absl::StatusOr;

// Each factory formats its message with fmt: NotFoundError("no tag {}", Quote(name)).
#define ZENITH_DEFINE_ERROR(code)                                                   \
  template <typename... Args>                                                       \
  Status code##Error(fmt::format_string<Args...> format, Args&&... args) {          \
    return {StatusCode::k##code, fmt::format(format, std::forward<Args>(args)...)}; \
  }
ZENITH_DEFINE_ERROR(InvalidArgument)     // The user's input is wrong.
ZENITH_DEFINE_ERROR(NotFound)            // Known to be absent. Never used for a failure to look.
ZENITH_DEFINE_ERROR(AlreadyExists)       // The resource to create exists.
ZENITH_DEFINE_ERROR(DataLoss)            // Bytes are malformed or fail verification.
ZENITH_DEFINE_ERROR(Unavailable)         // A retry may succeed.
ZENITH_DEFINE_ERROR(DeadlineExceeded)    // A timeout expired.
ZENITH_DEFINE_ERROR(Cancelled)           // The caller or a shutdown stopped the operation.
ZENITH_DEFINE_ERROR(Aborted)             // A concurrent change conflicts.
ZENITH_DEFINE_ERROR(FailedPrecondition)  // The current state forbids the operation.
ZENITH_DEFINE_ERROR(ResourceExhausted)   // A limit was reached, or a disk is full.
ZENITH_DEFINE_ERROR(Unauthenticated)     // A signature or key is not accepted.
ZENITH_DEFINE_ERROR(PermissionDenied)    // The caller is known but lacks the right.
ZENITH_DEFINE_ERROR(Unimplemented)       // A format version is newer than this program.
ZENITH_DEFINE_ERROR(Internal)            // A library failed unexpectedly.
#undef ZENITH_DEFINE_ERROR

// Returns the message of `status`, without its code.
inline std::string_view GetMessage(const Status& status) {
  return {status.message().data(), status.message().size()};
}

// Returns `status` with "context: " before its message. An OK status is returned unchanged.
Status AddContext(const Status& status, std::string_view context);

// Returns "context: strerror(error_number)". ENOENT is kNotFound, ENOSPC kResourceExhausted.
Status ErrnoError(int error_number, std::string_view context);

// Logs `message` and aborts. For programmer errors only, never for outside input.
[[noreturn]] void AbortOnFailedCheck(const char* file, int line, const char* message);

}  // namespace zenith

// Formats a Status as its message.
template <>
struct fmt::formatter<absl::Status> : fmt::formatter<fmt::string_view> {
  auto format(const absl::Status& status, fmt::format_context& context) const {
    return fmt::formatter<fmt::string_view>::format(zenith::GetMessage(status), context);
  }
};

#define ZENITH_CHECK(condition) \
  ((condition) ? (void)0 : ::zenith::AbortOnFailedCheck(__FILE__, __LINE__, #condition))

#define ZENITH_RETURN_IF_ERROR(...)                                          \
  do {                                                                       \
    if (::absl::Status zenith_status = (__VA_ARGS__); !zenith_status.ok()) { \
      return zenith_status;                                                  \
    }                                                                        \
  } while (false)

#define ZENITH_CONCAT_EXPANDED(left, right) left##right
#define ZENITH_CONCAT(left, right) ZENITH_CONCAT_EXPANDED(left, right)

// ZENITH_ASSIGN_OR_RETURN(auto value, FunctionThatReturnsStatusOr());
#define ZENITH_ASSIGN_OR_RETURN(target, ...) \
  ZENITH_ASSIGN_OR_RETURN_USING(ZENITH_CONCAT(zenith_result_, __COUNTER__), target, __VA_ARGS__)
#define ZENITH_ASSIGN_OR_RETURN_USING(result, target, ...) \
  auto result = (__VA_ARGS__);                             \
  if (!result.ok()) return std::move(result).status();     \
  target = *std::move(result)
