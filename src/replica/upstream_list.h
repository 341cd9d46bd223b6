// The upstreams of a replica: its --upstream options, the origin of its epoch and, for a mirror,
// the published replicas.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "fetch/published_replica_store.h"
#include "replica/repository.h"

namespace zenith {

// Thread-safe, except that one thread at a time may call Update.
class UpstreamList {
 public:
  // kSyncedFromVoter: the upstream is the origin or a confirming replica.
  enum class PollResult { kOther, kSyncedFromVoter, kIsOwnUrl };

  UpstreamList(Repository* repository, std::vector<std::string> configured_urls,
               const PublicKey& trusted_root);

  // Applies the published replicas of the stored manifest if `is_following`, and otherwise none.
  // `origin_url`, unless empty, is that of a standby that has taken over.
  void Update(bool is_following, std::string origin_url = "");
  void RecordPoll(const std::string& url, PollResult result);

  // Never empty. Omits a removed URL of `configured_urls` only while another upstream has the
  // result kSyncedFromVoter, since mirrors that follow only each other get no new revision.
  // Published mirrors come last, since they may forward a trace report back to this one.
  std::vector<std::string> ListUrls() const;
  bool Contains(const std::string& url) const { return std::ranges::count(ListUrls(), url) > 0; }

 private:
  Repository& repository_;
  const std::vector<std::string> configured_urls_;
  const PublicKey trusted_root_;
  PublishedReplicaStore store_;

  mutable Mutex mutex_;
  PublishedReplicas published_ ABSL_GUARDED_BY(mutex_);
  std::string origin_url_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, PollResult> results_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
