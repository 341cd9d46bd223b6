// File ranges that are to be read into the kernel's caches before a job asks for them.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "format/object_ref.h"

namespace zenith {

struct PreloadRecord {
  bool is_directory() const { return length == 0; }

  uint64_t offset = 0;  // For a directory, the number of entries to list.
  uint64_t length = 0;
  // NUL-terminated. The path of a directory from the root, or the name of a file in the directory
  // of the last such record.
  const char* name = nullptr;
};

// Encodes ranges, in order, as a message for another process. Not thread-safe.
class PreloadList {
 public:
  // Paths start at the root and have no leading slash.
  void AddListing(std::string_view path, uint64_t entry_count);
  void AddRange(std::string_view path, uint64_t offset, uint64_t length);

  const std::string& bytes() const { return bytes_; }
  size_t range_count() const { return range_count_; }
  uint64_t content_bytes() const { return content_bytes_; }

 private:
  void AddRecord(std::string_view name, uint64_t offset, uint64_t length);

  std::string bytes_;
  std::optional<std::string> directory_path_;
  size_t range_count_ = 0;
  uint64_t content_bytes_ = 0;
};

// Neither function may block.
struct PreloadHandler {
  // Receives a list whose paths start at the root catalog `root`.
  std::function<void(const ObjectRef& root, const PreloadList& list)> preload_ranges;
  // Returns false while only the ranges of profiles are to be preloaded.
  std::function<bool()> accepts_guesses = [] { return true; };
};

// Removes the first record from `bytes`, the rest of an encoded list, and returns it. Returns
// std::nullopt if no complete record remains. Async-signal-safe.
std::optional<PreloadRecord> TakePreloadRecord(std::string_view& bytes);

}  // namespace zenith
