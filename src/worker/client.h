// A worker's view of a repository: its revisions, trees and file content, all verified.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string_view>
#include <vector>

#include "catalog/tree_reader.h"
#include "format/path.h"
#include "worker/client_options.h"
#include "worker/content/load_context.h"
#include "worker/prefetch/access_observer.h"
#include "worker/prefetch/preload_target.h"
#include "worker/revision/revision.h"

namespace zenith {

struct DiskCacheUsage {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t written_bytes = 0;  // Fetched by any client of the cache. Renewals do not count.
  uint64_t entry_count = 0;
  uint64_t max_entry_count = 0;
  uint64_t added_entry_count = 0;  // See DiskCacheStatistics.
};

class Fetcher;
class FileSystem;
class TagFollower;

// Thread-safe. Blocking calls end within a small multiple of FetcherOptions::timeout, and no error
// is cached. A call that takes a LoadContext never blocks, and may return a pending error.
class Client {
 public:
  // Returns once a revision is adopted: the newest that the replicas offer or, if none answers, the
  // one recorded in the cache directory. No thread exists before this call.
  static StatusOr<std::unique_ptr<Client>> Open(ClientOptions options);

  // Calls Stop().
  virtual ~Client() = default;

  // The newest revision that is verified and durably recorded. Its number decreases only when a key
  // revocation voids the previous one.
  virtual Revision GetAdoptedRevision() const = 0;
  // Returns the format version of the adopted manifest.
  virtual uint64_t GetFormatVersion() const { return kNewestFormatVersion; }

  // `callback` runs after each adoption, in order, and must not block or call Refresh. Replacing it
  // waits for a running call.
  virtual void SetAdoptionCallback(std::function<void(const Revision&)> callback) = 0;

  // An error if a key revocation has voided a manifest that this mount has relied on. It must then
  // not switch, and has to be mounted again.
  virtual Status CheckRevocations() const = 0;

  // Asks the replicas now, bypassing caches, and returns the adopted revision. Fails if none
  // answers.
  virtual StatusOr<Revision> Refresh() = 0;
  // Like Refresh, but after the adoption it also fails if a replica that did not answer may have a
  // newer revision.
  virtual Status RefreshAndCheckReplicas() { return Refresh().status(); }

  // These block, and return kNotFound if there is no such revision or tag. They ask the replicas,
  // at a bounded rate, for a number above the adopted one and for every tag. Beyond that rate,
  // FindRevision uses the last answer, and the others wait. Their rate is per `user_id`.
  virtual StatusOr<Revision> FindRevision(uint64_t number) = 0;
  virtual StatusOr<Revision> FindRevisionForJob(uint64_t number, uint32_t /*user_id*/) {
    return FindRevision(number);
  }
  virtual StatusOr<ResolvedTag> FindTag(std::string_view name, uint32_t user_id) = 0;
  // Returns a warning if the client's `first` revision may be outdated, or "". With a tag, it is
  // that of FindTag.
  virtual std::string DescribeFirstUncertainty(const Revision& /*first*/) const { return ""; }

  // True if a replica has answered within the manifest lifetime.
  virtual bool IsOnline() const { return true; }
  // The revisions that this or an earlier client of the cache directory has used. Never blocks.
  virtual std::vector<Revision> ListLoggedRevisions() { return {}; }
  // Those of them that may name cached blocks of a file which a later one has in other blocks.
  virtual std::vector<Revision> ListKeptRevisions() { return {}; }

  // Returns the highest revision number that a client of this mount has recorded with this tag.
  // Blocks.
  virtual StatusOr<uint64_t> LoadRecordedNumber() { return 0; }

  // Call for each request in the tree `root`. Never blocks.
  virtual void RecordTreeUse(const ObjectRef& /*root*/) {}
  // Call when a job starts on a revision that a purge has given `new_root`, but gets `old_root`.
  virtual void RecordRewrittenTree(const ObjectRef& /*old_root*/, const ObjectRef& /*new_root*/) {}
  // Call regularly. Makes what is cached under the used trees reachable from `target_root` too, in
  // the background. See CatalogRenewer.
  virtual void ScheduleCatalogRenewal(const ObjectRef& /*target_root*/) {}

  // Null unless ClientOptions::tag is set.
  virtual TagFollower* GetTagFollower() { return nullptr; }

  // The readers share one cache. See CatalogStore.
  virtual TreeReader MakeReader(LoadContext& loads) = 0;
  // Like MakeReader, but what neither the memory nor the disk cache holds is kUnavailable.
  virtual TreeReader MakeCacheReader(LoadContext& loads) = 0;
  virtual const TreeReader& GetBlockingReader() const = 0;
  virtual const TreeReader& GetLocalReader() const = 0;
  virtual const TreeReader& GetMemoryReader() const = 0;

  // True if the memory or the disk cache holds `block`. Never blocks.
  virtual bool IsCached(const BlockRef& block) const = 0;

  virtual DiskCacheUsage GetDiskCacheUsage() const { return {}; }
  // See DiskCache::Renew.
  virtual uint64_t RenewBlock(const BlockRef& /*block*/) { return 0; }

  // Copies the range of `read` to `output`, which has its length.
  virtual Status Read(const Access& read, std::span<char> output, LoadContext& loads) = 0;

  // Makes sure that the disk cache holds the blocks of `read`, or is about to write them. Returns
  // false if the call must be repeated because too many writes are waiting.
  virtual StatusOr<bool> TryStoreBlocks(const Access& /*read*/, LoadContext& /*loads*/) {
    return true;
  }
  // Likewise for what else a new mount needs to reach `path` below `root` in an outage: the records
  // of its revision, and the catalogs of LoadCatalogs. Blocks.
  virtual Status StoreMetadata(const ObjectRef& /*root*/, const TreePath& /*path*/,
                               bool /*is_recursive*/,
                               const std::function<bool()>& /*is_cancelled*/) {
    return OkStatus();
  }

  // Returns how many of `blocks`, each with the hash of its pack, the disk cache lacks. If
  // `renews`, it writes those again that it would evict soon. Blocks.
  virtual StatusOr<size_t> CountAbsentBlocks(std::span<const std::pair<Hash, Hash>> /*blocks*/,
                                             bool /*renews*/) {
    return UnimplementedError("this client has no disk cache");
  }
  // Call only before this process is killed. Waits up to `timeout` until the disk cache has all
  // that reads have returned. Reads that need a fetch never end afterwards.
  virtual void FinishCacheWrites(Duration /*timeout*/) {}
  // Makes all that the disk cache holds durable. Blocks.
  virtual Status SyncCache() { return OkStatus(); }

  // How long the reads of a pinned job are repeated while no source answers.
  virtual Duration GetPinnedRetryTime() const = 0;
  // How long a read of the live tree may wait without progress.
  virtual Duration GetFetchTimeout() const { return Duration::zero(); }

  // Returns what plans prefetches, or null if they are disabled.
  virtual AccessObserver* GetAccessObserver() = 0;

  // Lets prefetches fill the kernel's caches. Call at most once. `target` is used until Stop.
  virtual void SetPreloadTarget(PreloadTarget* target) = 0;

  // Call for every error that is returned to a program. Logs it, counts it, and keeps it for
  // GetStatus.
  virtual void ReportIoError(std::string_view path, const Status& error, uint32_t user_id) = 0;

  // Call for CheckHealth if a request has failed and will be repeated, or regularly while one has
  // waited for long.
  virtual void ReportStall(bool /*has_failed*/) {}

  // An error while reads fail or a newer revision cannot be adopted. It names no path. Call it
  // regularly, since it also retries the failed fetches. Never blocks.
  virtual Status CheckHealth() = 0;

  // An object with the repository name, "adopted_revision", ages, sources, cache and transfer
  // counts, and recent errors. docs/monitoring.md has the fields. Never waits for the network.
  virtual nlohmann::json GetStatus() const = 0;

  // For the reports to the site's proxies. Null if this client sends none.
  virtual Fetcher* GetReportFetcher() { return nullptr; }
  // Returns the cache's file system, or null, and the repository's directory for unsent reports.
  virtual std::pair<FileSystem*, std::string> GetReportDirectory() { return {}; }
  virtual uint64_t GetIoErrorCount() const { return 0; }

  // Makes blocked and later calls that need the network fail with kCancelled. Idempotent.
  virtual void Stop() = 0;
};

}  // namespace zenith
