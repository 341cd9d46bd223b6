// Keeps cached data reachable from a new revision.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "worker/content/catalog_store.h"

namespace zenith {

// Fetches the catalogs of a new tree that replace cached ones of older trees. Otherwise a publish
// of a sibling release would make a cached release unreadable in an outage. The nearest to the root
// come first, up to a few MiB. Beyond that it fetches only those that lead to cached file content.
// A catalog that the sources deny is skipped. Thread-safe.
class CatalogRenewer {
 public:
  // `keep_root` gets each old root that may name cached blocks of a file which the new tree has in
  // other blocks. `list_expiring_roots` returns those that will soon be forgotten, whose moved
  // files are then fetched from their new blocks. Neither may block.
  CatalogRenewer(CatalogStore& catalogs, std::function<void(const ObjectRef&)> keep_root,
                 std::function<std::vector<ObjectRef>()> list_expiring_roots)
      : catalogs_(catalogs),
        keep_root_(std::move(keep_root)),
        list_expiring_roots_(std::move(list_expiring_roots)) {}
  // Call after Fetcher::Stop.
  ~CatalogRenewer() { is_stopping_ = true; }

  // Call before `new_root` replaces `old_root` as the tree of new jobs and mounts. Blocks for up to
  // 2 s, and leaves the rest to ScheduleRenewal.
  void RenewCatalogs(const ObjectRef& old_root, const ObjectRef& new_root);

  // Call whenever a program may cache something under `root`. Never blocks.
  void RecordTreeUse(const ObjectRef& root);
  // A purge has replaced `old_root` with `new_root` in one revision, which jobs still read through
  // `old_root`. It is renewed towards `new_root` too, since a later mount gets that. Never blocks.
  void RecordRewrittenTree(const ObjectRef& old_root, const ObjectRef& new_root);

  // Call regularly while a source answers. Renews towards `target_root` in the background: from the
  // roots of incomplete renewals, and from the recently used ones
  // if the cache's total `written_bytes` has changed. Never blocks.
  void ScheduleRenewal(const ObjectRef& target_root, uint64_t written_bytes);

 private:
  // Returns false if no source answered. Blocks.
  bool RenewRoot(const ObjectRef& old_root, const ObjectRef& new_root);
  void RenewPendingRoots(const ObjectRef& target_root,
                         const std::vector<ObjectRef>& expiring_roots);

  CatalogStore& catalogs_;
  const std::function<void(const ObjectRef&)> keep_root_;
  const std::function<std::vector<ObjectRef>()> list_expiring_roots_;
  std::atomic<bool> is_stopping_ = false;
  Mutex mutex_;
  // These two have at most one element per revision, and shrink whenever a source answers.
  std::set<ObjectRef> pending_roots_ ABSL_GUARDED_BY(mutex_);
  // The first ScheduleRenewal after the last use, or nullopt before it.
  std::map<ObjectRef, std::optional<MonotonicTime>> use_times_by_root_ ABSL_GUARDED_BY(mutex_);
  // See RecordRewrittenTree. One element per such tree that a job has started on.
  std::map<ObjectRef, ObjectRef> new_roots_by_old_root_ ABSL_GUARDED_BY(mutex_);
  // The expiring roots whose moved files have been fetched.
  std::set<ObjectRef> migrated_roots_ ABSL_GUARDED_BY(mutex_);
  std::optional<ObjectRef> last_new_root_ ABSL_GUARDED_BY(mutex_);  // Of RenewCatalogs.
  uint64_t written_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  MonotonicTime next_start_time_ ABSL_GUARDED_BY(mutex_);
  ThreadPool thread_{"catalog-renewal", /*max_threads=*/1};
};

}  // namespace zenith
