// The request by which an origin has a replica copy the uploads of an unfinished publish.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "format/object_ref.h"

namespace zenith {

// An origin POSTs a signed message of kCopyMessageType here. The replica answers 200 once it has
// the objects, and 202 after a second of copying, whereupon the origin repeats the request.
inline constexpr std::string_view kCopyUrlPath = "/copy";
inline constexpr std::string_view kCopyMessageType = "zenith-copy 1";
inline constexpr int kCopyPendingStatusCode = 202;
inline constexpr size_t kMaxCopyObjectCount = 4096;

std::string EncodeCopyRequest(std::span<const ObjectRef> objects);
StatusOr<std::vector<ObjectRef>> DecodeCopyRequest(std::string_view payload);

}  // namespace zenith
