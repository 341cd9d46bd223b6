#include "proxy/siblings/sibling_follower.h"

#include "base/json.h"
#include "base/logging.h"
#include "proxy/tuning.h"
#include "proxy/upstream_error.h"

namespace zenith {

using namespace proxy_tuning;

SiblingFollower::SiblingFollower(SiblingSet& siblings, SharedObjectLog& log, const PartCache& cache,
                                 PartFetcher& fetcher, HttpClient& client,
                                 std::function<void(const std::string& url)> follow_upstream)
    : siblings_(siblings),
      log_(log),
      cache_(cache),
      fetcher_(fetcher),
      client_(client),
      follow_upstream_(std::move(follow_upstream)) {
  for (const std::string& url : siblings.urls()) followers_.emplace_back().url = url;
  for (Follower& follower : followers_) Poll(follower);
}

void SiblingFollower::Poll(Follower& follower) {
  MutexLock lock(mutex_);
  // An inventory also erases the copies that are newer than its purge.
  const uint64_t inventory_count = cache_.applied_inventory_count();
  if (std::exchange(follower.applied_inventory_count, inventory_count) != inventory_count)
    follower.cursor = {};
  const std::string url = fmt::format("{}{}?instance={}&after={}", follower.url, kSiblingUrlPath,
                                      follower.cursor.instance_id, follower.cursor.entry_number);
  lock.unlock();
  client_.Start({.url = url,
                 .headers = siblings_.MakeRequestHeaders(follower.url),
                 .max_response_bytes = 4 * kMiB,
                 .connect_timeout = kSiblingStallTimeout,
                 .stall_timeout = kSiblingStallTimeout},
                [this, &follower](const StatusOr<HttpClientResponse>& response) {
                  if (absl::IsCancelled(response.status())) return;
                  const Status status = CheckUpstreamResult(follower.url, response);
                  if (status.ok()) {
                    const auto urls = response->headers.Get(kRepositoriesHeader).value_or("");
                    for (const std::string_view upstream_url : SplitText(urls, ' ')) {
                      if (!upstream_url.empty()) follow_upstream_(std::string(upstream_url));
                    }
                  }
                  HandlePage(follower,
                             status.ok() ? DecodeSharedObjectPage(response->body) : status);
                });
}

void SiblingFollower::HandlePage(Follower& follower, const StatusOr<SharedObjectPage>& page) {
  const MutexLock lock(mutex_);
  follower.is_self = page.ok() && page->end.instance_id == log_.instance_id();
  if (follower.is_self) return;
  siblings_.SetResponsive(follower.url, page.ok());
  if (follower.last_result.ok() && !page.ok() && follower.log_throttle.ShouldLog()) {
    LogWarning("cannot use a sibling: {}", page.status());
  }
  follower.last_result = page.status();
  const bool takes_page = page.ok() && follower.queued_parts.size() < kMaxObjectsPerPage;
  const bool has_more_pages = takes_page && page->objects.size() == kMaxObjectsPerPage;
  if (takes_page) {
    follower.cursor = page->end;
    for (const ObjectPart& part : page->objects) {
      if (!siblings_.ShouldHoldCopy(part.object.hash)) continue;
      log_.RecordSharing(part.object);
      if (!cache_.Contains(part)) follower.queued_parts.push_back(part);
    }
  }
  follower.may_copy = page.ok();
  StartCopies(follower);
  client_.Schedule(has_more_pages ? std::chrono::milliseconds(0) : kSiblingPollInterval,
                   [this, &follower] { Poll(follower); });
}

void SiblingFollower::StartCopies(Follower& follower) {
  while (follower.may_copy && follower.running_copy_count < kMaxConcurrentCopies &&
         !follower.queued_parts.empty()) {
    const ObjectPart part = std::move(follower.queued_parts.front());
    follower.queued_parts.pop_front();
    if (cache_.Contains(part)) continue;
    ++follower.running_copy_count;
    const auto finish_copy = [this, &follower, part](const StatusOr<MissResult>& result) {
      const MutexLock lock(mutex_);
      --follower.running_copy_count;
      const Status& status = result.status();
      if (!status.ok() && !absl::IsNotFound(status) && !absl::IsDataLoss(status)) {
        follower.queued_parts.push_front(part);
        follower.may_copy = false;
      }
      StartCopies(follower);
    };
    fetcher_.Fetch({part, {.sibling_url = follower.url}, FetchPriority::kBackground},
                   {finish_copy});
  }
}

nlohmann::json SiblingFollower::DescribeSiblings() const {
  nlohmann::json siblings = nlohmann::json::array();
  const MutexLock lock(mutex_);
  for (const Follower& follower : followers_) {
    if (follower.is_self) continue;
    const size_t copy_count = follower.queued_parts.size() + follower.running_copy_count;
    nlohmann::json& sibling = siblings.emplace_back(
        nlohmann::json{{"url", follower.url}, {"pending_copies", copy_count}});
    if (!follower.last_result.ok()) sibling["error"] = GetMessage(follower.last_result);
  }
  return siblings;
}

}  // namespace zenith
