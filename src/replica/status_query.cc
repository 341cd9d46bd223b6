#include "replica/status_query.h"

#include <algorithm>
#include <condition_variable>

#include "base/mutex.h"
#include "replica/epoch_store.h"
#include "replica/tuning.h"

namespace zenith {
namespace {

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
  result.connect_timeout = replica_tuning::kStatusConnectTimeout;
  result.total_timeout = request.timeout;
  return result;
}

StatusOr<NodeStatus> DecodeResponse(const StatusOr<HttpClientResponse>& response,
                                    std::string_view nonce,
                                    const std::optional<RepositoryIdentity>& repository,
                                    const StatusSignaturePolicy& policy) {
  ZENITH_RETURN_IF_ERROR(response.status());
  ZENITH_RETURN_IF_ERROR(response->ToStatus());
  ZENITH_ASSIGN_OR_RETURN(NodeStatus status, DecodeNodeStatus(response->body, nonce));
  ZENITH_RETURN_IF_ERROR(CheckRepositoryIdentity(status, repository));
  status.is_signed = policy.VerifySignature(
      response->headers.Get(kStatusSignatureHeader).value_or(""), nonce, response->body);
  ZENITH_RETURN_IF_ERROR(policy.CheckStatus(status.is_signed));
  return status;
}

// The state that QueryNodes shares with its callbacks.
struct QueryProgress {
  void Record(const std::string& url, StatusOr<NodeStatus> status) {
    const MutexLock lock(mutex);
    query.AddResult(url, std::move(status));
    changed.notify_all();
  }

  Mutex mutex;
  std::condition_variable_any changed;
  StatusQueryResult query ABSL_GUARDED_BY(mutex);
};

}  // namespace

Status CheckRepositoryIdentity(const NodeStatus& status,
                               const std::optional<RepositoryIdentity>& expected) {
  if (!expected || !status.repository || !status.repository->ConflictsWith(*expected)) {
    return OkStatus();
  }
  return FailedPreconditionError("the node holds another repository, named {}",
                                 Quote(status.repository->name));
}

StatusOr<NodeStatus> FetchNodeStatus(HttpClient& http, const std::string& url,
                                     const StatusRequest& request,
                                     const std::stop_token& stop_token) {
  const std::string nonce = GenerateNonce();
  return DecodeResponse(http.Send(MakeHttpRequest(url, request, nonce), stop_token), nonce,
                        request.repository, request.signature_policy);
}

StatusQueryResult QueryNodes(
    HttpClient& http, std::span<const std::string> urls, const StatusRequest& request,
    const std::function<bool(std::span<const NodeResponse>)>& is_sufficient,
    const std::stop_token& stop_token) {
  const auto progress = std::make_shared<QueryProgress>();
  std::vector<std::shared_ptr<HttpCall>> calls;
  for (const std::string& url : urls) {
    const std::string nonce = GenerateNonce();
    calls.push_back(http.Start(
        MakeHttpRequest(url, request, nonce),
        [progress, url, nonce, repository = request.repository,
         policy = request.signature_policy](const StatusOr<HttpClientResponse>& response) {
          progress->Record(url, DecodeResponse(response, nonce, repository, policy));
        }));
  }
  MutexLock lock(progress->mutex);
  const auto is_finished = [&] {
    progress->mutex.AssumeHeld();
    return progress->query.responses.size() + progress->query.errors.size() == urls.size();
  };
  progress->changed.wait(lock, stop_token, [&] {
    progress->mutex.AssumeHeld();
    return is_finished() || is_sufficient(progress->query.responses);
  });
  progress->changed.wait_for(lock, stop_token, replica_tuning::kLateStatusTimeout, is_finished);
  StatusQueryResult result = progress->query;
  lock.unlock();
  for (const auto& call : calls) call->Cancel();
  return result;
}

}  // namespace zenith
