// Which objects one of a site's proxies owns. Only workers know the site's list of proxies.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "http/headers.h"

namespace zenith {

// On a request to a proxy of a site that has several: the seeds of the proxies in decimal,
// separated by commas. That of the recipient comes first.
inline constexpr std::string_view kShardHeader = "Zenith-Shard";
// "1" on a request that another proxy of the site gets too, and is the one to forward.
inline constexpr std::string_view kCopyHeader = "Zenith-Copy";

inline uint64_t GetProxySeed(std::string_view url) { return ComputeHash(url).GetPrefix(); }

// The proxy with the highest score owns the object.
inline uint64_t GetProxyScore(const Hash& object, uint64_t seed) {
  return MixBits(object.GetPrefix() ^ seed);
}

// Adds kShardHeader for the proxy at `proxy_index`, unless it is the only one, a backup or kDirect.
void AddShardHeader(const std::vector<std::string>& proxy_urls, int proxy_index,
                    HttpHeaders& headers);

class SiteShard {
 public:
  // An empty or malformed value of kShardHeader gives a shard that owns every object.
  explicit SiteShard(std::string_view header_value = "");

  bool OwnsObject(const Hash& object) const;
  std::string ToString() const;
  // Adds kShardHeader for the site's proxy at `url`, unless workers know it by another URL.
  void AddHeaderForProxy(std::string_view url, HttpHeaders& headers) const;

 private:
  std::vector<uint64_t> seeds_;
};

}  // namespace zenith
