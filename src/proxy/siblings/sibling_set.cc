#include "proxy/siblings/sibling_set.h"

#include <algorithm>

#include "fetch/site_shard.h"
#include "proxy/siblings/sibling_protocol.h"
#include "proxy/tuning.h"

namespace zenith {

SiblingSet::SiblingSet(const std::vector<Url>& urls, const PurgeRecord& purges) : purges_(purges) {
  for (const Url& url : urls) {
    if (std::ranges::count(urls_, url.ToString()) > 0) continue;
    siblings_.push_back({.seed = GetProxySeed(urls_.emplace_back(url.ToString()))});
  }
}

FetchRoute SiblingSet::PlanRoute(const Hash& object, std::string upstream_url,
                                 bool may_forward) const {
  FetchRoute route{std::move(upstream_url)};
  const MutexLock lock(mutex_);
  uint64_t best_score = 0;
  for (size_t index = 0; index < siblings_.size(); ++index) {
    const Sibling& sibling = siblings_[index];
    const uint64_t score = GetProxyScore(object, sibling.seed);
    if (!sibling.is_responsive || sibling.seed == own_seed_ || score < best_score) continue;
    best_score = score;
    route.sibling_url = urls_[index];
    route.is_forwarded = may_forward && own_seed_ && score > GetProxyScore(object, *own_seed_) &&
                         GetMonotonicTime() >= sibling.forwarding_resume_time;
  }
  return route;
}

bool SiblingSet::ShouldHoldCopy(const Hash& object) const {
  const MutexLock lock(mutex_);
  // A proxy that no sibling lists yet has no rank. Its share is among all objects.
  if (!own_seed_) return true;
  const uint64_t own_score = GetProxyScore(object, *own_seed_);
  return std::ranges::count_if(siblings_, [&](const Sibling& sibling) {
           return GetProxyScore(object, sibling.seed) > own_score;
         }) < proxy_tuning::kCopyCount;
}

bool SiblingSet::IsResponsive(const std::string& url) const {
  const MutexLock lock(mutex_);
  return siblings_[GetIndex(url)].is_responsive;
}

HttpHeaders SiblingSet::MakeRequestHeaders(const std::string& url) const {
  HttpHeaders headers;
  headers.Add(kSiblingHeader, url);
  if (const std::string requirement = purges_.GetRequirement(); !requirement.empty()) {
    headers.Add(kPurgeRequirementHeader, requirement);
  }
  return headers;
}

void SiblingSet::SetOwnUrl(std::string_view url) {
  const MutexLock lock(mutex_);
  own_seed_ = GetProxySeed(url);
}

void SiblingSet::SetResponsive(const std::string& url, bool is_responsive) {
  const MutexLock lock(mutex_);
  siblings_[GetIndex(url)].is_responsive = is_responsive;
}

void SiblingSet::SuspendForwarding(const std::string& url) {
  const MutexLock lock(mutex_);
  siblings_[GetIndex(url)].forwarding_resume_time =
      GetMonotonicTime() + proxy_tuning::kForwardingBackoff;
}

size_t SiblingSet::GetIndex(const std::string& url) const {
  return std::ranges::find(urls_, url) - urls_.begin();
}

}  // namespace zenith
