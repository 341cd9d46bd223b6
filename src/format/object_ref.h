// Objects: immutable files named by the SHA-256 of their stored bytes.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "base/status.h"
#include "base/text.h"

namespace zenith {

// No object of any kind is larger.
inline constexpr uint64_t kMaxObjectBytes = 16 * kMiB;

struct ObjectRef {
  Hash hash;
  uint64_t size = 0;

  friend auto operator<=>(const ObjectRef&, const ObjectRef&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const ObjectRef& ref) {
    return State::combine(std::move(state), ref.hash, ref.size);
  }
};

// Returns the stored bytes of an object. Its callers verify them.
using ObjectLoader = std::function<StatusOr<std::string>(const ObjectRef& ref)>;
// Receives a new object. It may be called again for the same object.
using ObjectWriter = std::function<Status(const ObjectRef& ref, std::string bytes)>;

ObjectRef MakeObjectRef(std::string_view bytes);

// Returns kDataLoss unless `bytes` have the size and hash of `ref`.
Status VerifyObject(const ObjectRef& ref, std::string_view bytes);

// Calls `loader` and verifies the result.
StatusOr<std::string> LoadVerifiedObject(const ObjectLoader& loader, const ObjectRef& ref);

// Passes `bytes` to `writer` and returns their reference.
StatusOr<ObjectRef> WriteObject(const ObjectWriter& writer, std::string bytes);

// Returns "objects/ab/cdef...", relative to the repository's directory or URL.
std::string GetObjectPath(const Hash& hash);

// Returns the hash if `path` is an object path, or ends with "/" and one.
std::optional<Hash> ParseObjectPath(std::string_view path);

}  // namespace zenith
