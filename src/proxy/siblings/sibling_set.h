// What a proxy knows about the other proxies of its site, and which of them it asks for an object.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "http/headers.h"
#include "http/url.h"
#include "proxy/fetch_route.h"
#include "proxy/purge_record.h"

namespace zenith {

// Proxies rank each other as workers rank them. The first two hold an object. Does no I/O.
// Thread-safe.
class SiblingSet {
 public:
  // `urls` may include this proxy's own.
  SiblingSet(const std::vector<Url>& urls, const PurgeRecord& purges);

  const std::vector<std::string>& urls() const { return urls_; }

  // Returns the first route of a miss. It goes to the responsive sibling of the highest rank: as a
  // forwarded request if `may_forward` and that sibling outranks this proxy, and else as a lookup.
  // So only one proxy of the site uses the WAN for `object`, whichever proxy workers ask.
  FetchRoute PlanRoute(const Hash& object, std::string upstream_url, bool may_forward) const;

  bool ShouldHoldCopy(const Hash& object) const;
  bool IsResponsive(const std::string& url) const;
  HttpHeaders MakeRequestHeaders(const std::string& url) const;

  // `url` is how a sibling names this proxy, which cannot tell that from its listening address.
  void SetOwnUrl(std::string_view url);
  void SetResponsive(const std::string& url, bool is_responsive);
  // For a sibling that responds, but gets nothing from an upstream.
  void SuspendForwarding(const std::string& url);

 private:
  struct Sibling {
    uint64_t seed = 0;
    bool is_responsive = false;
    MonotonicTime forwarding_resume_time;
  };

  size_t GetIndex(const std::string& url) const;

  const PurgeRecord& purges_;
  std::vector<std::string> urls_;

  mutable Mutex mutex_;
  std::vector<Sibling> siblings_ ABSL_GUARDED_BY(mutex_);  // In the order of `urls_`.
  std::optional<uint64_t> own_seed_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
