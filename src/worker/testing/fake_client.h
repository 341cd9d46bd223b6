#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "catalog/testing/memory_object_store.h"
#include "worker/client.h"

namespace zenith {

// Maps the paths of a tree to their content. Content that starts with "->" is the target of a
// symbolic link, and a path that ends with "/" is an empty directory. A name that starts with
// "user." is an extended attribute of its directory.
using FakeTree = std::map<std::string, std::string>;

// A Client whose revisions are in memory. Nothing is available without blocking until it has been
// loaded once. Thread-safe.
class FakeClient : public Client {
 public:
  // Runs before each blocking load of a catalog (with an empty path) or of file content.
  using FetchHook = std::function<Status(std::string_view path)>;

  // Adopts `tree` as the next revision. Directories get the mtime `directory_mtime_seconds`.
  Revision Publish(const FakeTree& tree, int64_t directory_mtime_seconds = 0);
  // Makes the catalogs and content of a revision unavailable, as garbage collection does.
  void ExpireRevision(uint64_t number);
  void VoidRevision(uint64_t number) { voided_number_ = number; }
  void SetFetchHook(FetchHook hook);
  // A fetch may outlast the request that started it.
  void WaitForFetches() { fetch_pool_.WaitUntilIdle(); }
  void SetAccessObserver(AccessObserver* observer) { observer_ = observer; }
  PreloadTarget* GetPreloadTarget() const { return preload_target_; }
  std::vector<std::string> GetIoErrors() const;

  Revision GetAdoptedRevision() const override;
  void SetAdoptionCallback(std::function<void(const Revision&)> /*callback*/) override {}
  Status CheckRevocations() const override;
  StatusOr<Revision> Refresh() override { return GetAdoptedRevision(); }
  StatusOr<Revision> FindRevision(uint64_t number) override;
  StatusOr<ResolvedTag> FindTag(std::string_view name, uint32_t /*user_id*/) override {
    return NotFoundError("no tag {}", name);
  }
  TreeReader MakeReader(LoadContext& loads) override;
  TreeReader MakeCacheReader(LoadContext& /*loads*/) override { return local_reader_; }
  bool IsCached(const BlockRef& /*block*/) const override { return false; }
  const TreeReader& GetBlockingReader() const override { return blocking_reader_; }
  const TreeReader& GetLocalReader() const override { return local_reader_; }
  const TreeReader& GetMemoryReader() const override { return local_reader_; }
  Status Read(const Access& read, std::span<char> output, LoadContext& loads) override;
  Duration GetPinnedRetryTime() const override { return Duration::zero(); }
  AccessObserver* GetAccessObserver() override { return observer_; }
  void SetPreloadTarget(PreloadTarget* target) override { preload_target_ = target; }
  void ReportIoError(std::string_view path, const Status& error, uint32_t user_id) override;
  Status CheckHealth() override { return OkStatus(); }
  nlohmann::json GetStatus() const override;
  void Stop() override {}

 private:
  Status Fetch(const ObjectRef& object, std::string_view path);
  StatusOr<std::string> LoadCatalog(const ObjectRef& catalog);

  MemoryObjectStore store_;
  const TreeReader blocking_reader_{std::bind_front(&FakeClient::LoadCatalog, this)};
  const TreeReader local_reader_{[](const ObjectRef&) { return UnavailableError("not cached"); },
                                 blocking_reader_.cache()};
  std::atomic<AccessObserver*> observer_ = nullptr;
  std::atomic<PreloadTarget*> preload_target_ = nullptr;
  std::atomic<uint64_t> voided_number_ = 0;

  mutable Mutex mutex_;
  std::map<uint64_t, Revision> revisions_ ABSL_GUARDED_BY(mutex_);
  std::set<ObjectRef> expired_roots_ ABSL_GUARDED_BY(mutex_);
  std::map<Hash, std::string> contents_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::string> io_errors_ ABSL_GUARDED_BY(mutex_);
  FetchHook fetch_hook_ ABSL_GUARDED_BY(mutex_);

  ThreadPool fetch_pool_{"fake-fetch", 1024};  // Runs the hook, which may block.
};

}  // namespace zenith
