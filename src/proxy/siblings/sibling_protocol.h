// The requests that the proxies of a site send to each other. See docs/protocol.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "format/object_part.h"

namespace zenith {

// On every request of a sibling: the URL by which that sibling names the recipient.
inline constexpr std::string_view kSiblingHeader = "Zenith-Sibling";
// On the same requests: PurgeRecord::GetRequirement of the sender.
inline constexpr std::string_view kPurgeRequirementHeader = "Zenith-Purges";
// "1" on a response with an object that the recipient must not store. See SuspectObjects.
inline constexpr std::string_view kSuspectHeader = "Zenith-Suspect";
// On a SharedObjectPage with objects: the sender's upstreams, separated by spaces. The recipient
// follows them too, or it would never learn of a purge of its copies.
inline constexpr std::string_view kRepositoriesHeader = "Zenith-Repositories";

// GET with the query "instance=ID&after=NUMBER" returns a SharedObjectPage. Below this path, an
// path of an object or of a part returns that only if it is cached.
inline constexpr std::string_view kSiblingUrlPath = "/sibling";

inline constexpr size_t kMaxObjectsPerPage = 1024;

// A position in the SharedObjectLog of one run of a proxy.
struct LogCursor {
  uint64_t instance_id = 0;
  uint64_t entry_number = 0;

  friend bool operator==(const LogCursor&, const LogCursor&) = default;
};

struct SharedObjectPage {
  LogCursor end;
  std::vector<ObjectPart> objects;

  friend bool operator==(const SharedObjectPage&, const SharedObjectPage&) = default;
};

std::string EncodeSharedObjectPage(const SharedObjectPage& page);
StatusOr<SharedObjectPage> DecodeSharedObjectPage(std::string_view bytes);

}  // namespace zenith
