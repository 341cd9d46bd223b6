#include "publish/origin_selector.h"

#include <algorithm>

#include "base/bounded_json.h"
#include "base/text.h"
#include "http/protocol.h"
#include "http/url.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

constexpr size_t kMaxOriginCount = 16;
constexpr uint64_t kUnreachableRank = 0;
constexpr uint64_t kNotReadyRank = 1;
constexpr uint64_t kFirstReadyRank = 2;

// An epoch starts above those that it replaces. Its limit proves nothing, because an origin raises
// that to outbid the proposal of its successor.
uint64_t ComputeRank(std::string_view status_json) {
  nlohmann::json status = ParseBoundedJson(status_json).value_or(nlohmann::json());
  if (!status.is_object() || (status["role"] != "origin" && status["role"] != "standby")) {
    return kUnreachableRank;
  }
  if (status["problem"] != "") return kNotReadyRank;
  nlohmann::json& epoch = status["epoch"];
  const nlohmann::json number = epoch.is_object() ? epoch["first_revision"] : nlohmann::json();
  return kFirstReadyRank + (number.is_number_unsigned() ? number.get<uint64_t>() : 0);
}

}  // namespace

bool HasReplicaQuorum(std::string_view status_json, uint64_t revision) {
  nlohmann::json status = ParseBoundedJson(status_json).value_or(nlohmann::json());
  if (!status.is_object() || !status["replicas"].is_array()) return false;
  size_t count = 0;
  for (nlohmann::json& replica : status["replicas"]) {
    count += replica.is_object() && replica["problem"] == "" &&
             replica["revision"].is_number_unsigned() && replica["revision"] >= revision;
  }
  return 2 * count >= status["replicas"].size();
}

StatusOr<std::vector<std::string>> ParseOriginUrls(std::string_view url_list) {
  std::vector<std::string> urls;
  for (const std::string_view text : SplitText(url_list, ',')) {
    ZENITH_ASSIGN_OR_RETURN(std::string url, NormalizeUrl(text));
    if (std::ranges::count(urls, url) == 0) urls.push_back(std::move(url));
  }
  if (!urls.empty() && urls.size() <= kMaxOriginCount) return urls;
  return InvalidArgumentError("{} origin URLs are given; expected 1 to {}", urls.size(),
                              kMaxOriginCount);
}

OriginSelector::OriginSelector(std::vector<std::string> urls, const std::stop_token& stop_token)
    : urls_(std::move(urls)), ranks_(urls_.size()), on_stop_(stop_token, [this] { Cancel(); }) {}

StatusOr<std::unique_ptr<OriginSelector>> OriginSelector::Create(std::string_view url_list,
                                                                 const std::stop_token& stop_token,
                                                                 uint64_t known_rank) {
  ZENITH_ASSIGN_OR_RETURN(std::vector<std::string> urls, ParseOriginUrls(url_list));
  std::unique_ptr<OriginSelector> selector(new OriginSelector(std::move(urls), stop_token));
  if (selector->urls_.size() > 1) ZENITH_RETURN_IF_ERROR(selector->StartPolling(known_rank));
  return selector;
}

Status OriginSelector::StartPolling(uint64_t known_rank) {
  ZENITH_ASSIGN_OR_RETURN(http_, HttpClient::Create());
  for (size_t index = 0; index < urls_.size(); ++index) {
    threads_.emplace_back(std::bind_front(&OriginSelector::PollServer, this, index));
  }
  MutexLock lock(mutex_);
  const auto is_complete = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return std::ranges::count(ranks_, std::optional<uint64_t>()) == 0;
  };
  changed_.wait(lock, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return highest_quorum_rank_ >= std::max(kFirstReadyRank, known_rank) || is_complete();
  });
  // The first may have been replaced without knowing it.
  changed_.wait_for(lock, kLateOriginStatusTimeout, is_complete);
  return OkStatus();
}

void OriginSelector::PollServer(size_t index, const std::stop_token& stop_token) {
  do {
    const std::string status = http_
                                   ->FetchBody({.url = urls_[index] + std::string(kStatusUrlPath),
                                                .max_response_bytes = kMiB,
                                                .total_timeout = kOriginStatusTimeout},
                                               stop_token)
                                   .value_or("");
    if (stop_token.stop_requested()) return;
    RecordRank(index, ComputeRank(status), HasReplicaQuorum(status, 0));
  } while (SleepUnlessStopped(kOriginStatusInterval, stop_token));
}

void OriginSelector::RecordRank(size_t index, uint64_t rank, bool has_quorum) {
  std::stop_source replaced_source(std::nostopstate);
  MutexLock lock(mutex_);
  ranks_[index] = rank;
  // It never returns to an earlier epoch, but may move to another URL of the same one.
  const uint64_t selected_rank = ranks_[selected_index_].value_or(kUnreachableRank);
  if (rank >= highest_rank_ && rank > selected_rank && !is_cancelled_) {
    selected_index_ = index;
    replaced_source = std::exchange(selection_stop_source_, {});
  }
  highest_rank_ = std::max(highest_rank_, rank);
  if (has_quorum) highest_quorum_rank_ = std::max(highest_quorum_rank_, rank);
  changed_.notify_all();
  lock.unlock();
  replaced_source.request_stop();
}

void OriginSelector::Cancel() {
  MutexLock lock(mutex_);
  is_cancelled_ = true;
  std::stop_source source = selection_stop_source_;
  lock.unlock();
  source.request_stop();
}

OriginSelector::Selection OriginSelector::GetSelection() const {
  const MutexLock lock(mutex_);
  return {urls_[selected_index_], selection_stop_source_.get_token()};
}

uint64_t OriginSelector::GetHighestRank() const {
  const MutexLock lock(mutex_);
  return highest_rank_;
}

StatusOr<std::string> FindCurrentOrigin(std::string_view url_list) {
  ZENITH_ASSIGN_OR_RETURN(const auto selector, OriginSelector::Create(url_list, {}));
  return selector->GetSelection().url;
}

}  // namespace zenith
