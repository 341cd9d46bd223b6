// The inotify watches of preloaded directories, and their files that no job has read yet.
#pragma once

#include <absl/container/node_hash_map.h>

#include <list>

#include "worker/prefetch/preload_target.h"

namespace zenith {

// Beyond its limits it first forgets the directories that jobs have left, whose remaining files
// they have skipped. So the limits bound only how far preloading is ahead, and not the size of a
// job. Not thread-safe.
class WatchTable {
 public:
  struct Directory {
    PrefetchDirectoryPtr directory;
    MountedTree tree;
    std::shared_ptr<const WatchRequest::Callback> on_accesses;
    bool includes_opens = false;  // Another watch of the directory may have requested them.
  };
  struct Item {
    std::shared_ptr<const Directory> directory;
    BlockKeys proven_blocks;
    uint64_t file_size = 0;
    uint32_t trace_unit = 0;
    bool is_reported = false;
  };
  struct Eviction {
    int watch_id = 0;
    std::shared_ptr<const Directory> unentered_directory;  // Null if a job has used the directory.
  };

  WatchTable(size_t max_watch_count, size_t max_item_count)
      : max_watch_count_(max_watch_count), max_item_count_(max_item_count) {}

  void AddItem(int watch_id, std::string_view name, Item item);
  // Returns the watches that it has removed to keep within its limits.
  std::vector<Eviction> EnforceLimits();

  // Call for an event. The result may be null, and is valid until the next change.
  Item* UseItem(int watch_id, std::string_view name);
  void RemoveItem(int watch_id, std::string_view name);
  void Clear() { *this = WatchTable(max_watch_count_, max_item_count_); }

 private:
  struct Watch {
    absl::flat_hash_map<size_t, Item> items;  // By the hash of the name.
    bool is_entered = false;                  // An item has had an event since the last AddItem.
    std::list<int>::iterator position;        // In GetQueue(is_entered).
  };

  std::list<int>& GetQueue(bool is_entered) { return is_entered ? entered_ids_ : unentered_ids_; }
  void MoveToBack(Watch& watch, bool is_entered);

  size_t max_watch_count_;
  size_t max_item_count_;
  absl::node_hash_map<int, Watch> watches_;
  std::list<int> entered_ids_;    // Least recently used first.
  std::list<int> unentered_ids_;  // Oldest first.
  size_t item_count_ = 0;
  size_t entered_item_count_ = 0;
};

}  // namespace zenith
