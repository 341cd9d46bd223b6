#pragma once

#include <linux/fuse.h>

#include <string>
#include <vector>

#include "format/entry.h"
#include "worker/inode/inode_table.h"

namespace zenith {

// Converts entries to the kernel's structures. Immutable.
//
// Owners are shown as published where the mount's user namespace can represent them. Otherwise the
// mounting user owns the entry.
class AttributeEncoder {
 public:
  AttributeEncoder();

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

  IdMap user_ids_;
  IdMap group_ids_;
};

// Returns the S_IFMT bits of `entry`.
uint32_t GetFileType(const Entry& entry);

}  // namespace zenith
