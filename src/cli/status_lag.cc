#include "cli/status_lag.h"

#include <algorithm>

#include "catalog/revision_index.h"
#include "format/manifest.h"
#include "http/client.h"
#include "http/protocol.h"
#include "http/url.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxCountedRevisions = 1000;
constexpr uint64_t kMaxIndexObjectBytes = 16 * kMiB;

// Returns the number of revisions that the server with the status `newest` has above `revision`.
StatusOr<uint64_t> CountNewerRevisions(const nlohmann::json& newest, uint64_t revision,
                                       Duration timeout) {
  if (!newest.value("manifest", nlohmann::json()).is_string()) return NotFoundError("no manifest");
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest,
                          DecodeManifest(newest["manifest"].get<std::string>()));
  ZENITH_ASSIGN_OR_RETURN(const Url url, ParseUrl(newest["url"].get<std::string>()));
  ZENITH_ASSIGN_OR_RETURN(const auto client, HttpClient::Create());
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const TreeReader reader([&](const ObjectRef& object) -> StatusOr<std::string> {
    const auto remaining = deadline - std::chrono::steady_clock::now();
    if (remaining <= Duration::zero()) return DeadlineExceededError("the timeout has expired");
    HttpClientRequest request;
    request.url = url.ToString() + MakeObjectUrlPath(object.hash);
    request.max_response_bytes = kMaxIndexObjectBytes;
    request.total_timeout = std::chrono::ceil<std::chrono::milliseconds>(remaining);
    ZENITH_ASSIGN_OR_RETURN(std::string bytes, client->FetchBody(std::move(request)));
    ZENITH_RETURN_IF_ERROR(VerifyObject(object, bytes));
    return bytes;
  });
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, manifest.revision_index));
  const uint64_t max_count = std::min(manifest.revision - revision, kMaxCountedRevisions + 1);
  ZENITH_ASSIGN_OR_RETURN(auto records, index.ListRevisions(max_count));
  std::erase_if(records, [&](const RevisionRecord& record) { return record.revision <= revision; });
  if (records.empty() || records.size() > kMaxCountedRevisions) return NotFoundError("no count");
  ZENITH_ASSIGN_OR_RETURN(const bool has_expiry, index.HasExpiry(records));
  if (has_expiry) return NotFoundError("revisions have expired");
  return records.size();
}

}  // namespace

void SubtractSkippedRevisions(std::vector<nlohmann::json>& statuses, Duration timeout) {
  const nlohmann::json none;
  std::map<std::pair<const nlohmann::json*, uint64_t>, StatusOr<uint64_t>> counts;
  for (nlohmann::json& status : statuses) {
    if (!status.value("revision", none).is_number_unsigned() || status["lag"] <= 1) continue;
    const uint64_t revision = status["revision"];
    const auto newest = std::ranges::find_if(statuses, [&](const nlohmann::json& other) {
      return other.value("lag", none) == 0 && other.contains("manifest") &&
             other.value("repository_index", none) == status.value("repository_index", none);
    });
    if (newest == statuses.end()) continue;
    const auto [count, is_new] = counts.try_emplace({&*newest, revision});
    if (is_new) count->second = CountNewerRevisions(*newest, revision, timeout);
    if (count->second.ok()) status["lag"] = *count->second;
  }
}

}  // namespace zenith
