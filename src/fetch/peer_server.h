// Serves a worker's verified blocks to the other workers of its site.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/clock.h"
#include "base/lru_cache.h"
#include "base/thread_pool.h"
#include "fetch/fetcher.h"
#include "fetch/peer_options.h"
#include "http/server.h"
#include "store/disk_cache.h"

namespace zenith {

// A request for a block that this worker is still downloading waits for that download, so a site
// that starts at one instant forms a distribution tree. Uploads use two threads, a bounded amount
// of memory and a bounded rate; past these a request is refused at once. Thread-safe.
class PeerServer {
 public:
  struct Download;

  static StatusOr<std::unique_ptr<PeerServer>> Start(const PeerOptions& options, DiskCache* cache);

  PeerServer(const PeerOptions& options, DiskCache* cache);
  ~PeerServer();

  // Ends all uploads. Afterwards `cache` is not used. Idempotent.
  void Stop();

  uint16_t port() const { return server_->port(); }

  // Call these in order for each fetch. SetSequenceNumber may be left out.
  std::shared_ptr<Download> BeginDownload(const std::vector<BlockRange>& blocks);
  void SetSequenceNumber(Download& download, uint64_t sequence_number);
  void FinishDownload(Download& download, const StatusOr<FetchedBytes>& result);

 private:
  struct Upload;

  void HandleRequest(const HttpRequest& request, const HttpResponder& responder);
  void SendBlocks(const Upload& upload);
  bool AppendBlock(const ObjectRef& block, std::string& output);

  // These require `mutex_`.
  void ServeOrWait(const std::shared_ptr<Upload>& upload);
  void ResumeUploads(Download& download);
  bool HasUploadAllowance();

  DiskCache& cache_;
  const double upload_bytes_per_second_;
  // Covers the time between a download's end and its arrival in `cache_`.
  LruCache<Hash, HttpBody> recent_blocks_{16 * kMiB};
  std::atomic<uint64_t> buffered_bytes_{0};  // In responses that are not fully sent.

  std::mutex mutex_;  // Guards the next four members and every Download.
  absl::flat_hash_map<Hash, std::shared_ptr<Download>> downloads_;  // By block.
  double allowance_bytes_ = 0;                                      // A token bucket.
  MonotonicTime allowance_time_;
  bool is_stopped_ = false;

  ThreadPool reader_{"peer-upload", 1, 256};
  std::unique_ptr<HttpServer> server_;
};

}  // namespace zenith
