// A replica: follows its upstreams and serves what it has stored. See docs/replicas.md.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/signing.h"
#include "http/url.h"
#include "replica/collect_messages.h"
#include "replica/scrubber.h"
#include "replica/synchronizer.h"

namespace zenith {

struct ReplicaOptions {
  std::string directory;
  HostPort listen_address{"127.0.0.1", 0};
  PublicKey trusted_root;
  std::optional<PrivateKey> replica_key;  // Signs the status. A mirror needs none.
  std::string url;  // Normalized. If not empty, the origin's --replica option for this replica.
  std::vector<std::string> upstream_urls;  // Normalized. At least one.
  bool follows_published_replicas = true;  // Applies to a mirror only.
  bool allows_old_manifest = false;        // See ReplicaConfig.
  Duration sync_interval = std::chrono::seconds(10);
  int parallel_request_count = kDefaultParallelRequestCount;
  Duration gc_interval = std::chrono::days(1);  // Zero: never.
  Duration gc_grace_period = kDefaultGracePeriod;
  Duration scrub_interval = kDefaultScrubInterval;  // Zero: never.
};

class ReplicaServer {
 public:
  // Connections are accepted once this returns. Syncing continues in the background.
  static StatusOr<std::unique_ptr<ReplicaServer>> Start(ReplicaOptions options);

  // Abandons a sync in progress, which the next start resumes, and finishes the responses in
  // flight.
  virtual ~ReplicaServer() = default;

  virtual std::string url() const = 0;
};

}  // namespace zenith
