#pragma once

#include <sys/types.h>

#include <functional>
#include <mutex>
#include <string>

#include "base/recent_map.h"
#include "worker/fuse/preload_message.h"
#include "worker/fuse/request.h"
#include "worker/prefetch/preload_list.h"
#include "worker/vfs/inode_table.h"

namespace zenith {

// Fills the kernel's dentry and page caches ahead of a job, which then waits for no request
// (journal/preloading.md).
//
// A child process looks the files up and reads them through the mount, so its requests are answered
// and verified like any other. A thread that waited for them would keep a killed worker from
// exiting. The process uses a detached clone of the mount, which does not make `umount` fail, and
// closes it when idle. Cloning needs CAP_SYS_ADMIN; without that, nothing is preloaded.
//
// Best effort. Thread-safe; no method waits for the process.
class Preloader {
 public:
  // Every request that was read from the mount must have been answered.
  ~Preloader();

  // Starts the process. Call at most once, before any other method, from a thread that outlives
  // this object. `on_send` is called whenever the process is given work.
  Status Start(std::string mount_point, dev_t device_number, std::function<void()> on_send);

  bool IsOwnRequest(const Request& request) const {
    return process_id_ != 0 && request.header().pid == static_cast<uint32_t>(process_id_);
  }

  // Call for each READ of a job. Later ranges of its revision are preloaded in the tree of `file`.
  void ObserveRead(const Node& file);
  // Call for each successful LOOKUP in `directory`. Once those have cost as much as a listing
  // would, it is listed, which makes the kernel cache all its entries.
  void ObserveLookup(const Node& directory, const Listing& listing, const TreeReader& reader);
  // Call at the end of each listing, with a non-blocking `reader`. While a job such as `find` only
  // lists directories, their subdirectories are listed too.
  void ObserveListing(const Request& request, const Node& directory, const Listing& listing,
                      const TreeReader& reader);
  // A PreloadHandler.
  void PreloadRanges(const ObjectRef& root, const PreloadList& list);

 private:
  // Requires mutex_. `pinned_number` is std::nullopt for the live tree.
  void SendList(std::optional<uint64_t> pinned_number, const PreloadList& list);

  std::string mount_point_;
  dev_t device_number_ = 0;
  std::function<void()> on_send_;
  pid_t process_id_ = 0;
  FileDescriptor socket_;

  std::mutex mutex_;  // Guards every member below.
  MonotonicTime last_send_time_;
  uint64_t listings_since_read_ = 0;
  uint64_t listing_credit_ = 0;  // The number of subdirectories that may still be listed.
  RecentMap<Hash, std::optional<uint64_t>> pinned_numbers_by_root_{64};
  RecentMap<uint64_t, uint64_t> lookup_counts_by_inode_{4096};
};

}  // namespace zenith
