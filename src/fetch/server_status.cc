#include "fetch/server_status.h"

#include "base/thread_pool.h"
#include "format/manifest.h"
#include "http/client.h"
#include "http/protocol.h"
#include "http/url.h"

namespace zenith {
namespace {

constexpr int kMaxConcurrentRequests = 32;
constexpr int kMaxJsonDepth = 32;

StatusOr<std::string> FetchResource(HttpClient& client, const Url& base_url, std::string_view path,
                                    Duration timeout) {
  HttpClientRequest request;
  request.url = base_url.ToString().append(path);
  request.max_response_bytes = kMiB;
  request.total_timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout);
  return client.FetchBody(std::move(request));
}

StatusOr<nlohmann::json> FetchStatus(HttpClient& client, const std::string& text,
                                     Duration timeout) {
  ZENITH_ASSIGN_OR_RETURN(const Url url, ParseUrl(text));
  const StatusOr<std::string> body = FetchResource(client, url, kStatusUrlPath, timeout);
  if (body.ok()) {
    // Printing a value recurses, so deep nesting is dropped.
    const auto is_shallow = [](int depth, auto /*event*/, auto& /*value*/) {
      return depth < kMaxJsonDepth;
    };
    nlohmann::json status = nlohmann::json::parse(*body, is_shallow, /*allow_exceptions=*/false);
    if (status.is_object()) return status;
    return DataLossError("the status is not a JSON object");
  }
  if (!absl::IsNotFound(body.status())) return body.status();
  // A static web server has only the manifest.
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes,
                          FetchResource(client, url, kManifestUrlPath, timeout));
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(bytes));
  return nlohmann::json{{"repository", manifest.repository_name},
                        {"revision", manifest.revision},
                        {"publish_time", FormatUnixTime(manifest.publish_unix_seconds)}};
}

std::optional<uint64_t> GetRevision(const nlohmann::json& status) {
  const auto found = status.find("revision");
  if (found == status.end() || !found->is_number_unsigned()) return std::nullopt;
  return found->get<uint64_t>();
}

}  // namespace

StatusOr<std::vector<nlohmann::json>> FetchServerStatuses(const std::vector<std::string>& urls,
                                                          Duration timeout) {
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<HttpClient> client, HttpClient::Create());
  std::vector<nlohmann::json> statuses(urls.size());
  ZENITH_RETURN_IF_ERROR(RunInParallel(urls.size(), kMaxConcurrentRequests, [&](size_t index) {
    StatusOr<nlohmann::json> status = FetchStatus(*client, urls[index], timeout);
    statuses[index] =
        status.ok() ? *std::move(status) : nlohmann::json{{"error", GetMessage(status.status())}};
    statuses[index]["url"] = urls[index];
    return OkStatus();
  }));
  uint64_t newest_revision = 0;
  for (const nlohmann::json& status : statuses)
    newest_revision = std::max(newest_revision, GetRevision(status).value_or(0));
  for (nlohmann::json& status : statuses) {
    if (const std::optional<uint64_t> revision = GetRevision(status))
      status["lag"] = newest_revision - *revision;
  }
  return statuses;
}

}  // namespace zenith
