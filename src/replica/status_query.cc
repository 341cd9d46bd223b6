#include "replica/status_query.h"

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "replica/epoch_offer_message.h"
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
  result.url += request.heartbeat;
  result.body = request.epoch_offer;
  result.max_response_bytes = kMiB;
  result.connect_timeout = replica_tuning::kStatusConnectTimeout;
  result.total_timeout = request.timeout;
  return result;
}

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
  ZENITH_ASSIGN_OR_RETURN(const HttpClientResponse response,
                          http.Send(MakeHttpRequest(url, request, nonce), stop_token));
  ZENITH_RETURN_IF_ERROR(response.ToStatus());
  ZENITH_ASSIGN_OR_RETURN(NodeStatus status, DecodeNodeStatus(response.body, nonce));
  ZENITH_RETURN_IF_ERROR(CheckRepositoryIdentity(status, request.repository));
  status.is_signed = VerifyStatusSignature(
      request.status_keys, response.headers.Get(kStatusSignatureHeader).value_or(""), nonce,
      response.body);
  return status;
}

StatusQueryResult QueryNodes(HttpClient& http, std::span<const std::string> urls,
                             const std::stop_token& stop_token) {
  Mutex mutex;
  StatusQueryResult query;
  RunInParallel(urls.size(), kMaxPublishedReplicaCount, [&](size_t index) {
    StatusOr<NodeStatus> status = FetchNodeStatus(http, urls[index], {}, stop_token);
    const MutexLock lock(mutex);
    query.AddResult(urls[index], std::move(status));
    return OkStatus();
  }).IgnoreError();
  return query;
}

}  // namespace zenith
