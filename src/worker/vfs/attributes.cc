#include "worker/vfs/attributes.h"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "worker/privilege/credentials.h"
#include "worker/vfs/sparse_file.h"

namespace zenith {
namespace {

constexpr uint64_t kUnlimitedTimeoutSeconds = uint64_t{100} * 365 * 24 * 3600;
constexpr uint32_t kBlockBytes = 4096;
constexpr uint32_t kSectorBytes = 512;

uint64_t GetTimeoutSeconds(bool may_cache) { return may_cache ? kUnlimitedTimeoutSeconds : 0; }

}  // namespace

AttributeEncoder::IdMap::IdMap(const std::string& map_path, uint32_t own_id) : own_id_(own_id) {
  std::ifstream file(map_path);
  // A kernel without user namespaces has no such file.
  if (!file) ranges_.emplace_back(0, UINT32_MAX);
  for (uint64_t first = 0, outer_first = 0, count = 0; file >> first >> outer_first >> count;) {
    ranges_.emplace_back(first, first + count);
  }
}

uint32_t AttributeEncoder::IdMap::MapId(uint32_t id) const {
  for (const auto& [first, end] : ranges_) {
    if (id >= first && id < end) return id;
  }
  return own_id_;
}

AttributeEncoder::AttributeEncoder(std::atomic<bool>* hides_set_id_bits)
    : hides_set_id_bits_(*hides_set_id_bits),
      user_ids_("/proc/self/uid_map", GetMountOwner().user_id),
      group_ids_("/proc/self/gid_map", GetMountOwner().group_id) {}

fuse_attr_out AttributeEncoder::EncodeAttributes(const Entry& entry, uint64_t inode_number,
                                                 bool may_cache) const {
  fuse_attr_out reply = {};
  reply.attr_valid = GetTimeoutSeconds(may_cache);
  fuse_attr& attributes = reply.attr;
  attributes.ino = inode_number;
  attributes.size = entry.is_directory() ? kBlockBytes : entry.size;
  attributes.blocks =
      entry.is_directory() ? kBlockBytes / kSectorBytes : CountAllocatedSectors(entry);
  attributes.atime = attributes.mtime = attributes.ctime =
      static_cast<uint64_t>(entry.mtime.seconds);
  attributes.atimensec = attributes.mtimensec = attributes.ctimensec = entry.mtime.nanoseconds;
  attributes.mode = GetFileType(entry) | entry.mode;
  if (constexpr uint32_t kSetIdBits = S_ISUID | S_ISGID;
      entry.is_file() && (entry.mode & kSetIdBits) != 0) {
    if (hides_set_id_bits_) {
      attributes.mode &= ~kSetIdBits;
    } else {
      reply.attr_valid = 0;
    }
  }
  // For a directory, 1 tells `find` that the number of subdirectories is unknown.
  const std::optional<HardLink>& link = entry.GetMetadata().hard_link;
  attributes.nlink = link ? link->name_count : 1;
  attributes.uid = user_ids_.MapId(entry.uid);
  attributes.gid = group_ids_.MapId(entry.gid);
  attributes.blksize = kBlockBytes;
  return reply;
}

fuse_entry_out AttributeEncoder::EncodeEntry(const Entry& entry, const NodeKey& key,
                                             const LookupResult& result) const {
  fuse_entry_out reply = {};
  reply.nodeid = result.id;
  reply.generation = static_cast<uint32_t>(key[1]);
  reply.entry_valid = GetTimeoutSeconds(result.may_cache_entry);
  const fuse_attr_out attributes =
      EncodeAttributes(entry, result.inode_number, result.may_cache_attributes);
  reply.attr_valid = attributes.attr_valid;
  reply.attr = attributes.attr;
  return reply;
}

fuse_entry_out AttributeEncoder::EncodeAbsence(bool may_cache) {
  fuse_entry_out reply = {};
  reply.entry_valid = GetTimeoutSeconds(may_cache);
  return reply;
}

uint32_t GetFileType(const Entry& entry) {
  if (entry.is_directory()) return S_IFDIR;
  return entry.is_symlink() ? S_IFLNK : S_IFREG;
}

}  // namespace zenith
