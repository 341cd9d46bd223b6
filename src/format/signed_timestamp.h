// The origin's signed statement that a manifest was the newest at a certain time.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/recent_map.h"
#include "format/key_list.h"

namespace zenith {

inline constexpr uint64_t kMaxTimestampBytes = kKiB;

struct SignedTimestamp {
  ObjectRef manifest;
  int64_t issue_unix_seconds = 0;
  std::string bytes;  // As stored.
};

std::string EncodeTimestamp(std::string_view manifest_bytes, int64_t issue_unix_seconds,
                            const PrivateKey& signing_key);

// Fails unless `bytes` names `manifest_bytes`, and a signing key of `key_list`, which is that
// manifest's, signed it.
StatusOr<SignedTimestamp> VerifyTimestamp(std::string_view bytes, std::string_view manifest_bytes,
                                          const KeyList& key_list);

// How often each tier renews its copy of the timestamp, for a manifest with `lifetime`.
std::chrono::seconds GetTimestampInterval(std::chrono::seconds lifetime);

// Keeps the newest of the timestamps that several sources offer. That is normally the one with the
// latest time. Since the origin's clock may be set back, a timestamp that nothing has replaced for
// half a minute also yields to any that has never been offered. Not thread-safe.
class TimestampSelector {
 public:
  // `timestamp` is verified against the current manifest. Returns true if it is now the newest.
  bool OfferTimestamp(SignedTimestamp timestamp, MonotonicTime now);

  const std::optional<SignedTimestamp>& newest() const { return newest_; }

 private:
  std::optional<SignedTimestamp> newest_;
  MonotonicTime receive_time_;
  RecentSet<int64_t> offered_times_{1024};
};

}  // namespace zenith
