#include "replica/node_status.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "format/manifest.h"
#include "http/protocol.h"
#include "replica/epoch_store.h"
#include "replica/json_decoding.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kConnectTimeout{3'000};
constexpr milliseconds kStragglerTimeout{500};

std::string ComputeChecksum(const nlohmann::json& value, std::string_view nonce) {
  return ComputeHash(fmt::format("{}\n{}", nonce, SerializeJson(value))).ToHex();
}

StatusOr<NodeStatus> DecodeFields(const nlohmann::json& value) {
  NodeStatus status;
  value.at("role").get_to(status.role);
  value.at("instance").get_to(status.instance);
  value.at("manifest").get_to(status.manifest);
  value.at("replica_urls").get_to(status.replica_urls);
  value.at("unix_seconds").get_to(status.unix_seconds);
  value.at("serving").get_to(status.is_serving);
  value.at("voter").get_to(status.is_voter);
  value.at("problem").get_to(status.error);
  if (!value.at("epoch").is_null()) status.epoch = DecodeEpoch(value.at("epoch"));
  if (status.epoch && (status.epoch->limit > kMaxEpochLimit ||
                       status.epoch->last_revision.value_or(0) > status.epoch->limit)) {
    return DataLossError("the status has an epoch with invalid limit {}", status.epoch->limit);
  }
  if (value.contains("missing_object")) {
    ZENITH_ASSIGN_OR_RETURN(status.missing_object,
                            Hash::FromHex(value.at("missing_object").get<std::string>()));
  }
  if (!status.manifest.empty()) {
    ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(status.manifest));
    status.revision = manifest.revision;
  }
  return status;
}

HttpClientRequest MakeHttpRequest(const std::string& url, const StatusRequest& request,
                                  std::string_view nonce) {
  HttpClientRequest result;
  const bool is_offer = !request.epoch_offer.empty();
  result.method = is_offer ? "POST" : "GET";
  result.url = fmt::format("{}{}?{}={}", url, is_offer ? kEpochUrlPath : kStatusUrlPath,
                           kNonceParameter, nonce);
  if (const std::optional<LongPoll>& poll = request.long_poll) {
    result.url += fmt::format("&after={}&wait={}", poll->after_revision, poll->wait.count());
  }
  result.body = request.epoch_offer;
  result.max_response_bytes = kMiB;
  result.connect_timeout = kConnectTimeout;
  result.total_timeout = request.timeout;
  return result;
}

StatusOr<NodeStatus> DecodeResponse(const StatusOr<HttpClientResponse>& response,
                                    std::string_view nonce) {
  ZENITH_RETURN_IF_ERROR(response.status());
  ZENITH_RETURN_IF_ERROR(response->ToStatus());
  return DecodeNodeStatus(response->body, nonce);
}

// The state that SurveyNodes shares with its callbacks.
struct SurveyProgress {
  void Record(const std::string& url, StatusOr<NodeStatus> status) {
    const std::lock_guard lock(mutex);
    if (status.ok() && std::ranges::any_of(survey.answers, [&](const NodeAnswer& other) {
          return other.status.instance == status->instance;
        })) {
      status = FailedPreconditionError("another URL leads to the same process");
    }
    if (status.ok()) {
      survey.answers.push_back({url, *std::move(status)});
    } else {
      survey.errors.push_back(fmt::format("{}: {}", url, status.status()));
    }
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable_any changed;
  Survey survey;
};

}  // namespace

std::string GenerateNonce() { return EncodeHex(GenerateRandomBytes(16)); }

std::string EncodeNodeStatus(const NodeStatus& status, std::string_view nonce) {
  nlohmann::json value = {{"role", status.role},
                          {"instance", status.instance},
                          {"revision", EncodeOptionalNumber(status.revision)},
                          {"manifest", status.manifest},
                          {"epoch", status.epoch ? EncodeEpoch(*status.epoch) : nlohmann::json()},
                          {"replica_urls", status.replica_urls},
                          {"serving", status.is_serving},
                          {"voter", status.is_voter},
                          {"problem", status.error},
                          {"unix_seconds", status.unix_seconds},
                          {"lag_seconds", status.lag_seconds},
                          {"damaged_objects", status.damaged_object_count}};
  if (const StatusOr<Manifest> manifest = DecodeManifest(status.manifest); manifest.ok()) {
    value["repository"] = manifest->repository_name;
    value["publish_unix_seconds"] = manifest->publish_unix_seconds;
  }
  if (status.missing_object) value["missing_object"] = status.missing_object->ToHex();
  nlohmann::json& peers = value[status.role == kOriginRole ? "replicas" : "upstreams"];
  peers = nlohmann::json::array();
  for (const PeerStatus& peer : status.peers) {
    peers.push_back({{"url", peer.url},
                     {"revision", EncodeOptionalNumber(peer.revision)},
                     {"problem", peer.error}});
  }
  value["checksum"] = ComputeChecksum(value, nonce);
  return SerializeJson(value);
}

StatusOr<NodeStatus> DecodeNodeStatus(std::string_view json, std::string_view nonce) {
  return DecodeJson<NodeStatus>("status", json, [&](nlohmann::json value) -> StatusOr<NodeStatus> {
    const std::string checksum = value.at("checksum").get<std::string>();
    value.erase("checksum");
    if (checksum != ComputeChecksum(value, nonce)) {
      return DataLossError("the status is damaged, or answers an earlier request");
    }
    return DecodeFields(value);
  });
}

StatusOr<NodeStatus> FetchNodeStatus(HttpClient& http, const std::string& url,
                                     const StatusRequest& request,
                                     const std::stop_token& stop_token) {
  const std::string nonce = GenerateNonce();
  return DecodeResponse(http.Send(MakeHttpRequest(url, request, nonce), stop_token), nonce);
}

Survey SurveyNodes(HttpClient& http, std::span<const std::string> urls,
                   const StatusRequest& request,
                   const std::function<bool(std::span<const NodeAnswer>)>& is_sufficient,
                   const std::stop_token& stop_token) {
  const auto progress = std::make_shared<SurveyProgress>();
  const std::string nonce = GenerateNonce();
  std::vector<std::shared_ptr<HttpCall>> calls;
  for (const std::string& url : urls) {
    calls.push_back(
        http.Start(MakeHttpRequest(url, request, nonce),
                   [progress, url, nonce](const StatusOr<HttpClientResponse>& response) {
                     progress->Record(url, DecodeResponse(response, nonce));
                   }));
  }
  std::unique_lock lock(progress->mutex);
  const Survey& survey = progress->survey;
  const auto is_finished = [&] {
    return survey.answers.size() + survey.errors.size() == urls.size();
  };
  progress->changed.wait(lock, stop_token,
                         [&] { return is_finished() || is_sufficient(survey.answers); });
  progress->changed.wait_for(lock, stop_token, kStragglerTimeout, is_finished);
  Survey result = survey;
  lock.unlock();
  for (const auto& call : calls) call->Cancel();
  return result;
}

bool HasOverlap(size_t replica_count, std::span<const NodeAnswer> answers) {
  const size_t voter_count = std::ranges::count_if(
      answers, [](const NodeAnswer& answer) { return answer.status.is_voter; });
  return OverlapsEveryConfirmation(replica_count, answers.size(), voter_count);
}

}  // namespace zenith
