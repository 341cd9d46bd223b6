#include "fetch/server_status.h"

#include <algorithm>
#include <map>

#include "base/bounded_json.h"
#include "base/thread_pool.h"
#include "format/key_list.h"
#include "format/manifest.h"
#include "http/client.h"
#include "http/protocol.h"
#include "http/url.h"

namespace zenith {
namespace {

constexpr int kMaxConcurrentRequests = 32;
constexpr uint64_t kMaxKeyListSteps = 1024;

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
    StatusOr<nlohmann::json> status = ParseBoundedJson(*body);
    if (status.ok() && status->is_object()) return status;
    return DataLossError("the status is not a JSON object");
  }
  if (!absl::IsNotFound(body.status())) return body.status();
  // A static web server has only the manifest.
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes,
                          FetchResource(client, url, kManifestUrlPath, timeout));
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(bytes));
  return nlohmann::json{{"repository", manifest.repository_name},
                        {"revision", manifest.revision},
                        {"manifest", bytes},
                        {"publish_time", FormatUnixTime(manifest.publish_unix_seconds)}};
}

std::optional<uint64_t> GetRevision(const nlohmann::json& status) {
  const auto found = status.find("revision");
  if (found == status.end() || !found->is_number_unsigned()) return std::nullopt;
  return found->get<uint64_t>();
}

std::string GetText(const nlohmann::json& status, const char* key) {
  const auto found = status.find(key);
  return found != status.end() && found->is_string() ? found->get<std::string>() : "";
}

// Two repositories may have the same name, but not the same key lists.
class RepositoryMatcher {
 public:
  RepositoryMatcher(HttpClient& client, Duration timeout) : client_(client), timeout_(timeout) {}

  bool IsSameRepository(const nlohmann::json& left, const nlohmann::json& right) {
    if (GetText(left, "repository") != GetText(right, "repository")) return false;
    const StatusOr<Manifest> left_manifest = DecodeManifest(GetText(left, "manifest"));
    const StatusOr<Manifest> right_manifest = DecodeManifest(GetText(right, "manifest"));
    if (!left_manifest.ok() || !right_manifest.ok()) return true;
    const uint64_t number =
        std::min(left_manifest->key_list_number, right_manifest->key_list_number);
    return FindKeyList(GetText(left, "url"), *left_manifest, number) ==
           FindKeyList(GetText(right, "url"), *right_manifest, number);
  }

 private:
  // Returns list `number` in the chain of `manifest`, which the server at `url_text` holds.
  StatusOr<ObjectRef> FindKeyList(const std::string& url_text, const Manifest& manifest,
                                  uint64_t number) {
    ZENITH_ASSIGN_OR_RETURN(const Url url, ParseUrl(url_text));
    ObjectRef list = manifest.key_list;
    for (uint64_t step = 0; step < std::min(manifest.key_list_number - number, kMaxKeyListSteps);
         ++step) {
      if (!predecessors_.contains(list)) {
        ZENITH_ASSIGN_OR_RETURN(
            const std::string bytes,
            FetchResource(client_, url, MakeObjectUrlPath(list.hash), timeout_));
        ZENITH_ASSIGN_OR_RETURN(const KeyList decoded, DecodeKeyList(bytes));
        predecessors_[list] = decoded.previous.value_or(list);
      }
      list = predecessors_[list];
    }
    return list;
  }

  HttpClient& client_;
  const Duration timeout_;
  std::map<ObjectRef, ObjectRef> predecessors_;
};

// Returns the status that identifies the repository of `status`: itself or, for a proxy, that of
// the upstream that has its revision, from `statuses` if it is there.
nlohmann::json GetRepositoryStatus(const nlohmann::json& status,
                                   const std::vector<nlohmann::json>& statuses) {
  if (GetText(status, "role") != "proxy" || !status.contains("upstreams")) return status;
  for (const nlohmann::json& upstream : status["upstreams"]) {
    if (GetRevision(upstream) != GetRevision(status)) continue;
    const auto listed =
        std::ranges::find(statuses, GetText(upstream, "url"), [](const nlohmann::json& other) {
          return NormalizeUrl(GetText(other, "url")).value_or("");
        });
    return listed != statuses.end() && GetRevision(*listed) ? *listed : upstream;
  }
  return status;
}

void AddLags(RepositoryMatcher matcher, std::vector<nlohmann::json>& statuses) {
  struct Group {
    nlohmann::json identity;
    std::vector<nlohmann::json*> members;
  };
  std::vector<Group> repositories;
  for (nlohmann::json& status : statuses) {
    if (!GetRevision(status)) continue;
    const nlohmann::json identity = GetRepositoryStatus(status, statuses);
    auto found = std::ranges::find_if(repositories, [&](const auto& repository) {
      return matcher.IsSameRepository(repository.identity, identity);
    });
    if (found == repositories.end()) found = repositories.insert(found, Group{identity, {}});
    found->members.push_back(&status);
    if (statuses.size() > 1) status["repository_index"] = found - repositories.begin();
  }
  for (const auto& [identity, members] : repositories) {
    uint64_t newest_revision = 0;
    for (const nlohmann::json* status : members) {
      newest_revision = std::max(newest_revision, GetRevision(*status).value_or(0));
    }
    for (nlohmann::json* status : members) {
      (*status)["lag"] = newest_revision - GetRevision(*status).value_or(0);
    }
  }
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
  AddLags({*client, timeout}, statuses);
  return statuses;
}

bool IsSameRepository(HttpClient& client, const ServedManifest& left, const ServedManifest& right,
                      Duration timeout) {
  return RepositoryMatcher(client, timeout)
      .IsSameRepository({{"url", left.url}, {"manifest", left.text}},
                        {{"url", right.url}, {"manifest", right.text}});
}

}  // namespace zenith
