#include "fetch/site_shard.h"

#include <algorithm>

#include "base/text.h"

namespace zenith {

void AddShardHeader(const std::vector<std::string>& proxy_urls, int proxy_index,
                    HttpHeaders& headers) {
  if (proxy_urls.size() < 2 || proxy_index < 0 || proxy_index >= std::ssize(proxy_urls)) return;
  std::vector<uint64_t> seeds(proxy_urls.size());
  std::ranges::transform(proxy_urls, seeds.begin(), GetProxySeed);
  std::swap(seeds.front(), seeds[proxy_index]);
  headers.Add(kShardHeader, fmt::to_string(fmt::join(seeds, ",")));
}

SiteShard::SiteShard(std::string_view header_value) {
  constexpr size_t kMaxProxyCount = 256;
  for (const std::string_view field : SplitText(header_value, ',')) {
    const std::optional<uint64_t> seed = ParseUint64(field);
    if (!seed || seeds_.size() == kMaxProxyCount) {
      seeds_.clear();
      break;
    }
    seeds_.push_back(*seed);
  }
}

bool SiteShard::OwnsObject(const Hash& object) const {
  return std::ranges::max_element(seeds_, {}, [&](uint64_t seed) {
           return GetProxyScore(object, seed);
         }) == seeds_.begin();
}

void SiteShard::AddHeaderForProxy(std::string_view url, HttpHeaders& headers) const {
  SiteShard other = *this;
  const auto seed = std::ranges::find(other.seeds_, GetProxySeed(url));
  if (seed == other.seeds_.end()) return;
  std::iter_swap(other.seeds_.begin(), seed);
  headers.Add(kShardHeader, other.ToString());
}

std::string SiteShard::ToString() const { return fmt::to_string(fmt::join(seeds_, ",")); }

}  // namespace zenith
