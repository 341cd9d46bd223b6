// The superblock of an image, and the tables that follow its data.
#pragma once

#include <map>

#include "export/squashfs/data_writer.h"
#include "format/entry.h"

namespace zenith::squashfs {

inline constexpr uint64_t kSuperblockBytes = 96;

struct Inode {
  uint32_t number = 0;  // From 1, without gaps.
  uint32_t link_count = 0;
  EntryType type = EntryType::kFile;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t mtime_seconds = 0;
  uint64_t size = 0;
  Hash content_hash;
  std::shared_ptr<const EntryMetadata> metadata;  // May be null.
  const ContentLocation* content = nullptr;       // Of a file.
  std::string symlink_target;
  std::map<std::string, Inode*, std::less<>> children;
};

struct EncodedTables {
  std::string superblock;
  std::string tables;  // They start at the end of the data, and end the image.
};

// `data` is flushed. Returns kResourceExhausted if the tree exceeds a limit of the format.
StatusOr<EncodedTables> EncodeTables(const Inode& root, uint32_t inode_count,
                                     const DataWriter& data, Compression compression);

}  // namespace zenith::squashfs
