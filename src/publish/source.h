// What a publish reads from: a tree, whatever holds it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/status.h"
#include "format/entry.h"

namespace zenith {

// The bytes of one regular file. Thread-safe, and valid as long as its Source.
class FileContent {
 public:
  virtual ~FileContent() = default;

  // Fills `buffer`, which must lie within the size that the entry states. Fails if the file is no
  // longer the one that the entry describes.
  virtual Status Read(uint64_t offset, std::span<char> buffer) const = 0;
  // Names the file in messages.
  virtual std::string GetPath() const = 0;
};

struct SourceItem {
  // If set, the innermost open directory has no more children, and the other fields are unused.
  bool ends_directory = false;
  // A directory that an archive has no entry for, so its attributes are defaults.
  bool is_implied = false;
  Entry entry;                                 // Without content hash, extents or children.
  std::shared_ptr<const FileContent> content;  // Regular files only.
};

// Yields one top-level entry and everything below it, depth-first, with the names of each directory
// ascending in byte order. Not thread-safe.
class Source {
 public:
  virtual ~Source() = default;

  // Returns nullopt after the last item.
  virtual StatusOr<std::optional<SourceItem>> ReadNextItem() = 0;
};

// Opens a directory, a tar archive, a single file, or for "-" the tar archive on standard input.
// A regular file is an archive if its name or its first bytes say so.
StatusOr<std::unique_ptr<Source>> OpenSource(const std::string& path);

// The error for an entry whose `mode` has a file type that a repository cannot hold.
Status MakeUnsupportedTypeError(const std::string& path, uint32_t mode);

}  // namespace zenith
