// What accompanies a manifest to show how current it is. See docs/protocol.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "http/client.h"

namespace zenith {

inline constexpr std::string_view kTimestampUrlPath = "/timestamp";
// On a manifest response: the purge revision that the server has completed. On an object request:
// the purge revision that the server must have completed in order to answer.
inline constexpr std::string_view kPurgeRevisionHeader = "Zenith-Purge-Revision";

// Sent as headers of a manifest response. A static web server sends none.
struct ManifestEvidence {
  std::string timestamp;  // See format/signed_timestamp.h. Not verified; may be empty.
  // Unless this is 0, the manifests of any `quorum_size` servers with different values of
  // `instance` include every confirmed publish.
  uint64_t quorum_size = 0;
  std::string instance;
  // Identifies the list of confirming replicas, if set. Servers of two lists form no quorum.
  std::string list_id;
};

void AddManifestEvidence(const ManifestEvidence& evidence, HttpHeaders& headers);
// A malformed header counts as absent.
ManifestEvidence ParseManifestEvidence(const HttpHeaders& headers);

// Returns the request for the timestamp file below `base_url`. A cache may answer with a copy of at
// most `max_age`.
HttpClientRequest MakeTimestampRequest(const std::string& base_url, std::chrono::seconds max_age);

}  // namespace zenith
