#pragma once

#include <memory>
#include <optional>

#include "worker/fuse/channel.h"
#include "worker/preload/kernel_support.h"
#include "worker/preload/lookup_task.h"
#include "worker/preload/page_storer.h"

namespace zenith {

struct PreloadOptions {
  std::shared_ptr<PreloadProcess> process;  // Null disables preloading.
  MountOpener open_mount;                   // By default, CloneMountAsAnyUser.
  // If false, a file's last, partial page is read through the kernel instead of being stored.
  bool stores_partial_pages = CanStorePartialPages(GetKernelRelease());
};

// Fills the kernel's dentry and page caches ahead of a job, which then waits for no request
// (journal/page-cache-stores.md). The PreloadProcess first looks the names up through the mount,
// which creates their inodes, and then decompresses verified blocks into the page cache.
class Preloader final : public PreloadTarget {
 public:
  // Call at most once, before any other method. `reader` must not block.
  void Start(PreloadOptions options, InodeTable& table, const TreeReader& reader);

  bool IsOwnRequest(const Request& request) const {
    return options_.process != nullptr && options_.process->HasThread(request.header().pid);
  }
  // Call once for each READ that will be answered.
  void ObserveRead(const Node& file, const fuse_read_in& read);

  // Runs `task` unless many are queued.
  void SubmitGuess(LookupTaskEncoder task);

  bool IsAvailable() const override { return scheduler_ && scheduler_->IsProcessRunning(); }
  void LookUpSteps(const PreloadRequest& request, std::span<const PrefetchStep> steps,
                   std::function<void()> on_done) override;
  std::vector<PageRange> ClaimPages(const PrefetchStep& step) override {
    return storer_->ClaimPages(step);
  }
  void StorePages(const PreloadRequest& request, std::vector<PageRange> ranges,
                  BlockBytesMap blocks, std::function<void()> on_done) override;

 private:
  // The task holds `completion` until it ends.
  void SubmitLookups(LookupTaskEncoder task, std::shared_ptr<void> completion, bool is_urgent);

  PreloadOptions options_;
  const TreeReader* reader_ = nullptr;
  std::optional<PageStorer> storer_;
  std::optional<TaskScheduler> scheduler_;  // Last, because its thread uses the other members.
};

}  // namespace zenith
