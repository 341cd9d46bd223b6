// What `zenith purge` asks of the origin, and the origin's report.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "origin/purge/content_scanner.h"

namespace zenith {

// With at most 10 bytes each, they fit kMaxPurgeMessageBytes. They cover 2 GiB of content.
inline constexpr size_t kMaxFingerprintCount = size_t{1} << 21;
inline constexpr size_t kMaxPurgedContentCount = 65536;
inline constexpr size_t kMaxReportedPathCount = 1000;

struct PurgeRequest {
  std::set<Hash> content_hashes;  // Of whole files.
  Fingerprints fingerprints;      // Of the same files. If empty, no dead copy is searched for.
  bool dry_run = false;
};

struct PurgeReport {
  std::vector<uint64_t> revisions;  // Those that lose a file, and the tags that name them.
  std::vector<std::string> tags;
  std::set<std::string> paths;  // Of those files; at most kMaxReportedPathCount.
  // Likewise, of other files that use some of the same stored bytes, which therefore stay.
  std::set<std::string> sharing_paths;
  bool has_more_sharing_paths = false;  // The omitted files keep no more bytes than those.
  uint64_t pack_count = 0;
  uint64_t origin_revision = 0;  // The current one afterwards, which need not be confirmed.
};

std::string EncodePurgeRequest(const PurgeRequest& request);
StatusOr<PurgeRequest> DecodePurgeRequest(std::string_view bytes);

// As a JSON object.
std::string EncodePurgeReport(const PurgeReport& report);
StatusOr<PurgeReport> DecodePurgeReport(std::string_view text);

}  // namespace zenith
