// The stored bytes of blocks, from the disk cache or the network, always verified.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <future>
#include <mutex>
#include <span>
#include <vector>

#include "format/block.h"
#include "worker/content/object_cache.h"

namespace zenith {

struct StoredBlock {
  ObjectCache::BytesPtr buffer;  // Owns `bytes`.
  std::string_view bytes;
  bool is_verified = true;  // False for a part of a whole pack.
};

// Splits `blocks` into runs that one request can fetch: adjacent in one pack, and of bounded size.
std::vector<std::span<const BlockRef>> SplitIntoRuns(std::span<const BlockRef> blocks);

// Each block is fetched once, however many readers wait for it. Thread-safe.
class BlockFetcher {
 public:
  // Stop `fetcher` and wait for the writes of `objects` before destroying this object.
  // `on_arrival` runs, on any thread, when blocks have become local. It must not block.
  BlockFetcher(Fetcher& fetcher, ObjectCache& objects, std::function<void()> on_arrival)
      : fetcher_(fetcher), objects_(objects), on_arrival_(std::move(on_arrival)) {}

  enum class Location { kAbsent, kInFlight, kLocal };
  // Does no I/O. A local block may still turn out to be damaged or evicted.
  Location Locate(const BlockRef& block) const;

  // Requests those of `blocks` that are absent, and returns their stored size. `on_done` may be
  // empty; it runs once, on any thread, when these requests have ended, and must not block.
  uint64_t StartFetch(std::span<const BlockRef> blocks, FetchPriority priority,
                      std::function<void(const Status&)> on_done = {});

  // Like StartFetch, for a reader that will wait for `blocks`. May fetch them before it returns.
  void FetchForReader(std::span<const BlockRef> blocks);

  // Never waits for the network.
  std::optional<StoredBlock> LoadLocal(const BlockRef& block);

  // Joins or starts a fetch of a block that LoadLocal did not find, and waits for it.
  StatusOr<StoredBlock> WaitForFetch(const BlockRef& block);

 private:
  // Registered from the request until the block is on disk.
  struct PendingBlock {
    std::promise<StatusOr<StoredBlock>> promise;
    std::shared_future<StatusOr<StoredBlock>> result = promise.get_future().share();
    MonotonicTime start_time = GetMonotonicTime();
    bool has_arrived = false;  // Guarded by mutex_.
  };
  using PendingBlockPtr = std::shared_ptr<PendingBlock>;

  bool IsOnDisk(const BlockRef& block) const;
  // Registers and returns those of `blocks` that are absent.
  std::vector<BlockRef> RegisterAbsent(std::span<const BlockRef> blocks);
  // The blocks of `run` are registered.
  void FetchRun(std::span<const BlockRef> run, FetchPriority priority,
                std::function<void(const Status&)> on_done);
  void FinishRun(std::vector<BlockRef> run, const StatusOr<FetchedBytes>& fetched);
  void Unregister(std::span<const BlockRef> run);

  Fetcher& fetcher_;
  ObjectCache& objects_;
  const std::function<void()> on_arrival_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<Hash, PendingBlockPtr> pending_;  // Guarded by mutex_.
};

}  // namespace zenith
