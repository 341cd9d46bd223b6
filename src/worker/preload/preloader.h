#pragma once

#include <memory>
#include <optional>

#include "worker/fuse/channel.h"
#include "worker/preload/access_watcher.h"
#include "worker/preload/kernel_support.h"
#include "worker/preload/lookup_task.h"
#include "worker/preload/page_storer.h"
#include "worker/preload/probed_file.h"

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
  // Call at most once, before any other method.
  void Start(PreloadOptions options, InodeTable& table);

  bool IsOwnRequest(const Request& request) const {
    return options_.process != nullptr && options_.process->HasThread(request.header().pid);
  }
  // True for the READ of a probed page that is not cached. It must fail, so that it fetches
  // nothing.
  bool IsProbeRead(const Request& request) const {
    return IsOwnRequest(request) &&
           (request.GetArgument<fuse_read_in>().flags & kProbeOpenFlag) != 0;
  }
  // Call before a reply to READDIRPLUS that creates `inode_count` inodes.
  void ObserveListedInodes(const Request& request, uint64_t inode_count) const {
    if (options_.process) options_.process->CountListedInodes(request.header().pid, inode_count);
  }
  // Call once for each READ that will be answered.
  void ObserveRead(const Node& file, const fuse_read_in& read);

  // Runs `task` unless many are queued.
  void SubmitGuess(LookupTaskEncoder task);

  bool IsAvailable() const override { return scheduler_ && scheduler_->IsProcessRunning(); }
  bool CanWatchAccesses() override { return watcher_->GetInstance() != nullptr; }
  void LookUpSteps(const PreloadRequest& request, std::span<const PrefetchStep> steps,
                   WatchRequest watches, std::function<void()> on_done) override;
  std::vector<PageRange> ClaimPages(const PrefetchStep& step, uint64_t offset,
                                    uint64_t end_offset) override {
    return storer_->ClaimPages(step, offset, end_offset);
  }
  void StorePages(const PreloadRequest& request, std::vector<PageRange> ranges,
                  BlockBytesMap blocks, std::function<void()> on_done) override;
  void ProbeMappings(const MappingProbe& probe,
                     std::function<void(std::vector<PageState>)> on_done) override;

 private:
  // What the lookup tasks of one call share.
  struct Lookups {
    PreloadRequest request;
    std::shared_ptr<void> completion;  // Each task holds it until it ends.
    std::vector<WatchRequest::Item> watch_items;
    std::shared_ptr<const WatchRequest::Callback> on_accesses;
    AccessWatcher::Instance inotify;
    bool includes_opens = false;
  };
  using WatchItems = std::span<const WatchRequest::Item>;

  // `watches` has a part of `lookups->watch_items` for each watch of `task`.
  void SubmitLookups(LookupTaskEncoder task, std::shared_ptr<const Lookups> lookups,
                     std::vector<WatchItems> watches = {});

  PreloadOptions options_;
  const InodeTable* table_ = nullptr;
  std::optional<AccessWatcher> watcher_;
  std::optional<PageStorer> storer_;
  std::optional<TaskScheduler> scheduler_;  // Last, because its thread uses the other members.
};

}  // namespace zenith
