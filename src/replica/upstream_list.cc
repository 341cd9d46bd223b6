#include "replica/upstream_list.h"

namespace zenith {

UpstreamList::UpstreamList(Repository* repository, std::vector<std::string> configured_urls,
                           const PublicKey& trusted_root)
    : repository_(*repository),
      configured_urls_(std::move(configured_urls)),
      trusted_root_(trusted_root),
      store_(repository->file_system(), repository->state_directory(), trusted_root) {
  store_.Load();
}

void UpstreamList::Update(bool is_following, std::string origin_url) {
  if (const auto head = repository_.GetHead(); head && is_following) {
    const auto load = [&](const ObjectRef& object) { return repository_.objects().Get(object); };
    const VerifiedManifest* previous = store_.manifest();
    if (previous == nullptr || previous->manifest.key_list != head->manifest.key_list) {
      const auto verified = VerifyManifest(head->text, trusted_root_, nullptr, load);
      if (verified.ok()) store_.OfferManifest(*verified);
    }
  }
  const MutexLock lock(mutex_);
  published_ = is_following ? store_.replicas() : PublishedReplicas();
  origin_url_ = std::move(origin_url);
}

void UpstreamList::RecordPoll(const std::string& url, PollResult result) {
  const MutexLock lock(mutex_);
  results_[url] = result;
}

std::vector<std::string> UpstreamList::ListUrls() const {
  const MutexLock lock(mutex_);
  const auto has_result = [&](PollResult result, const std::string& url) {
    mutex_.AssumeHeld();
    const auto found = results_.find(url);
    return found != results_.end() && found->second == result;
  };
  const auto is_configured = [&](const std::string& url) {
    return std::ranges::count(configured_urls_, url) > 0;
  };
  std::vector<std::string> urls = SelectReplicaUrls(configured_urls_, published_);
  std::erase_if(urls, [&](const std::string& url) {
    return !is_configured(url) && has_result(PollResult::kIsOwnUrl, url);
  });
  const auto is_voter = std::bind_front(has_result, PollResult::kSyncedFromVoter);
  const bool has_voter = std::ranges::any_of(urls, is_voter);
  for (const std::string& url : configured_urls_) {
    if (!has_voter && std::ranges::count(urls, url) == 0) urls.push_back(url);
  }
  std::stable_partition(urls.begin(), urls.end(), [&](const std::string& url) {
    return is_configured(url) || is_voter(url);
  });
  if (!origin_url_.empty()) {
    std::erase(urls, origin_url_);
    urls.insert(urls.begin(), origin_url_);
  }
  return urls;
}

}  // namespace zenith
