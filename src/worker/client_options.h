#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/signing.h"
#include "base/text.h"
#include "fetch/fetcher_options.h"
#include "fetch/peer_options.h"
#include "format/object_ref.h"

namespace zenith {

class AccessObserver;
class ExportReader;
class RevisionFloor;
class SharedTrustRecord;
class SignerHistory;

struct ClientOptions {
  FetcherOptions fetch;
  bool follows_published_replicas = true;
  PeerOptions peers;
  PublicKey trusted_root;
  std::string cache_directory;    // Created if missing.
  bool is_default_cache = false;  // Then only the last name of its path is the same for each job.
  // Selects the records of revisions; see ComputeMountId. May be empty for a cache's only client.
  std::string mount_id;
  bool is_pilot = false;  // The mount belongs to the namespace of a job.
  uint64_t cache_bytes = 20 * kGiB;
  bool caches_objects = true;  // Otherwise the directory holds only the records of revisions.
  bool allows_direct_cache_writes = true;  // See CacheWriter.
  bool waits_for_cache_lock = true;        // See OpenWorkerCache.
  std::string tag;                         // The tag for Client::GetTagFollower, or empty.
  // Read-ahead, catalog prefetch, hints and access profiles. See docs/prefetch.md.
  bool enable_speculation = true;
  bool report_traces = true;
  // If the cache directory records a revision, start from it without asking any replica first. For
  // the restart of a daemon whose readers are waiting.
  bool start_from_record = false;
  // The first revision stays in use, so ask the replicas for it past the proxies' copies.
  bool needs_current_revision = false;
  bool switches_automatically = true;
  // For a restart, the revision that the live tree shows.
  uint64_t live_revision_number = 0;
  ObjectRef live_root;
  // If set, it holds the signers of the mount's earlier daemons. It must outlive the client.
  SignerHistory* signers = nullptr;
  // If set, it holds the manifest of the mount's previous daemon. It must outlive the client.
  SharedTrustRecord* shared_record = nullptr;
  // If set, a new client refuses to start below it, and raises it. It must outlive the client.
  RevisionFloor* floor = nullptr;
  // Client::Open sets it if the source is a store of `zenith export`.
  std::shared_ptr<const ExportReader> store;
  // If set, it is told of every access. It must outlive the client.
  AccessObserver* recorder = nullptr;
};

}  // namespace zenith
