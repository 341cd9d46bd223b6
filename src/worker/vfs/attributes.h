#pragma once

#include <linux/fuse.h>

#include <atomic>
#include <string>
#include <vector>

#include "format/entry.h"
#include "worker/inode/inode_table.h"

namespace zenith {

// Converts entries to the kernel's structures. Thread-safe.
//
// Owners are shown as published where the mount's user namespace can represent them. Otherwise the
// mounting user owns the entry.
//
// A container runtime clears nosuid on a pod's volume. So once a mount serves volumes, its files
// have no set-user-ID and set-group-ID bits. The kernel never caches attributes that have them.
class AttributeEncoder {
 public:
  explicit AttributeEncoder(std::atomic<bool>* hides_set_id_bits);

  void HideSetIdBits() const { hides_set_id_bits_ = true; }

  fuse_attr_out EncodeAttributes(const Entry& entry, uint64_t inode_number, bool may_cache) const;
  fuse_entry_out EncodeEntry(const Entry& entry, const NodeKey& key,
                             const LookupResult& result) const;
  static fuse_entry_out EncodeAbsence(bool may_cache);

 private:
  // The user or group IDs that are shown as published.
  class IdMap {
   public:
    IdMap(const std::string& map_path, uint32_t own_id);
    uint32_t MapId(uint32_t id) const;

   private:
    uint32_t own_id_;
    std::vector<std::pair<uint64_t, uint64_t>> ranges_;  // First and one past the last.
  };

  std::atomic<bool>& hides_set_id_bits_;
  IdMap user_ids_;
  IdMap group_ids_;
};

// Returns the S_IFMT bits of `entry`.
uint32_t GetFileType(const Entry& entry);

}  // namespace zenith
