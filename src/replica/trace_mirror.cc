#include "replica/trace_mirror.h"

#include <netinet/in.h>

#include "base/logging.h"
#include "http/protocol.h"
#include "replica/bundle_copier.h"
#include "replica/tuning.h"
#include "trace/service/index_follower.h"
#include "trace/service/report_forwarding.h"

namespace zenith {
namespace {

using namespace replica_tuning;

constexpr std::string_view kRealAddressHeader = "X-Real-IP";

}  // namespace

void TraceMirror::StartNewUpstreams() {
  for (const std::string& url : upstreams_.ListUrls()) {
    threads_.try_emplace(url, [this, url] { FollowUpstream(url); });
  }
}

bool TraceMirror::TryHandleRequest(HttpRequest& request, const HttpResponder& responder) {
  // A web server on this host names its client, so that each has its own limit on reports.
  const std::optional<std::string_view> address = request.headers.Get(kRealAddressHeader);
  if (address && request.path == kTracesUrlPath &&
      (request.client_address == "127.0.0.1" || request.client_address == "::1")) {
    request.client_address = address->substr(0, INET6_ADDRSTRLEN);
  }
  return intake_.TryHandleRequest(request, responder) ||
         store_.TryHandleRequest(request, responder);
}

void TraceMirror::ForwardReport(const HttpRequest& request) {
  std::vector<std::string> urls = upstreams_.ListUrls();
  MutexLock lock(origin_mutex_);
  const auto origin = std::ranges::find(urls, origin_url_);
  lock.unlock();
  if (origin != urls.end()) std::iter_swap(urls.begin(), origin);
  ForwardTraceReport(http_, urls, request.body, stop_token_);
}

void TraceMirror::FollowUpstream(const std::string& url) {
  TraceIndexFollower follower(http_, url, stop_token_);
  for (Status status; !stop_token_.stop_requested();) {
    if (!upstreams_.Contains(url)) {
      SleepUnlessStopped(std::chrono::seconds(1), stop_token_);
      continue;
    }
    status = follower.Poll(/*is_retry=*/!status.ok());
    if (follower.is_origin()) {
      const MutexLock lock(origin_mutex_);
      origin_url_ = url;
    }
    if (status.ok()) status = CopyIndex(url, follower.index(), follower.is_origin());
    if (!status.ok()) LogDebug("cannot copy the traces of {}: {}", url, status);
  }
}

Status TraceMirror::CopyIndex(const std::string& url, const VersionedIndex& offered,
                              bool is_from_origin) {
  // An origin that has lost its disk may number its versions from an earlier time.
  const uint64_t first_version = store_.GetIndex()->version;
  const auto is_acceptable = [&] {
    const uint64_t version = store_.GetIndex()->version;
    return offered.version >= version ||
           (is_from_origin && offered.version > 0 && version == first_version);
  };
  if (!is_acceptable()) return OkStatus();
  ZENITH_RETURN_IF_ERROR(CopyBundles(http_, url, offered, store_, stop_token_));
  // Proxies fetch a bundle's packs as soon as they see it.
  const auto has_revision = [&] {
    const auto head = repository_.GetHead();
    return head != nullptr && head->manifest.revision >= offered.revision;
  };
  PollUntil([&] { return has_revision() || stop_token_.stop_requested(); }, kMaxRevisionWait,
            kRevisionCheckInterval);
  if (!has_revision()) return UnavailableError("revision {} is not stored yet", offered.revision);

  const MutexLock lock(index_mutex_);
  Status status;
  if (is_acceptable() && offered.version != store_.GetIndex()->version) {
    status = store_.SetIndex(offered);
  }
  store_.RemoveSupersededBundles();
  return status;
}

}  // namespace zenith
