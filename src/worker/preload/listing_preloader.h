#pragma once

#include "base/recent_map.h"
#include "worker/preload/preloader.h"

namespace zenith {

// Guesses which directories are worth listing ahead of a job that follows no trace. Each `reader`
// must not block. Thread-safe.
class ListingPreloader {
 public:
  explicit ListingPreloader(Preloader* preloader) : preloader_(*preloader) {}

  // Call for each successful LOOKUP in `directory`. Once those have cost as much as a listing
  // would, it is listed, which makes the kernel cache all its entries.
  void ObserveLookup(const Request& request, const Node& directory, const Listing& listing,
                     const TreeReader& reader);
  // Call at the end of each listing. While a job such as `find` only lists directories, their
  // subdirectories are listed too.
  void ObserveListing(const Request& request, const Node& directory, const Listing& listing,
                      const TreeReader& reader);
  void ObserveRead() { listings_since_read_ = 0; }
  // True if a job such as `find` has only listed directories lately.
  bool IsTreeWalk() const;

 private:
  Preloader& preloader_;
  std::atomic<uint64_t> listings_since_read_ = 0;
  Mutex mutex_;
  // The number of subdirectories that may still be listed.
  uint64_t listing_budget_ ABSL_GUARDED_BY(mutex_) = 0;
  RecentMap<uint64_t, uint64_t> lookup_counts_by_inode_ ABSL_GUARDED_BY(mutex_){4096};
};

}  // namespace zenith
