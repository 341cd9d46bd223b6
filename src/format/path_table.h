// The paths of traces, stored per directory.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace zenith {

// A path as its directory and its name.
struct SplitPath {
  std::string_view prefix;  // Empty, or the directory's path with a trailing slash.
  std::string_view name;    // Empty for the listing of that directory.

  static SplitPath FromPath(std::string_view path) {
    const size_t name_index = path.rfind('/') + 1;
    return {path.substr(0, name_index), path.substr(name_index)};
  }
  // The result has no trailing slash.
  std::string ToString() const;
  size_t size() const { return prefix.size() + name.size(); }
};

// Takes 16 bytes and the name for each path. In a sorted table, prefixes ascend, and so do the
// names of each directory, as in its catalog listing. A subtree is then one range of indexes.
class PathTable {
 public:
  struct Directory {
    std::string prefix;
    // Its own names. Valid in a sorted table.
    uint32_t first_path = 0;
    uint32_t end_path = 0;
  };

  // These return the new index.
  uint32_t AppendDirectory(std::string_view prefix);
  uint32_t AppendName(uint32_t directory, std::string_view name, uint64_t file_size);
  void SetFileSize(uint32_t index, uint64_t file_size) { paths_[index].file_size = file_size; }

  uint32_t size() const { return paths_.size(); }
  std::span<const Directory> directories() const { return directories_; }
  uint32_t GetDirectory(uint32_t index) const { return paths_[index].directory; }
  uint64_t GetFileSize(uint32_t index) const { return paths_[index].file_size; }
  std::string_view GetName(uint32_t index) const;
  SplitPath GetSplitPath(uint32_t index) const {
    return {directories_[GetDirectory(index)].prefix, GetName(index)};
  }
  std::string GetPath(uint32_t index) const { return GetSplitPath(index).ToString(); }

  // These three need a sorted table.
  std::optional<uint32_t> FindDirectory(std::string_view prefix) const;
  std::optional<uint32_t> FindPath(SplitPath path) const;
  // Returns the first index and the end index of the directories that start with `prefix`.
  std::pair<uint32_t, uint32_t> FindSubtree(std::string_view prefix) const;

  uint64_t EstimateMemoryBytes() const;

 private:
  struct Path {
    uint64_t file_size = 0;  // 0 unless a trace reads it.
    uint32_t directory = 0;
    uint32_t name_end_offset = 0;  // In names_.
  };

  std::vector<Directory> directories_;
  std::vector<Path> paths_;
  std::string names_;
  uint64_t prefix_bytes_ = 0;
};

// Builds an unsorted table that has each path once. Takes up to 12 more bytes per path.
class PathInterner {
 public:
  // Returns the index of `path`. A path that is added with several file sizes gets the largest.
  uint32_t InternPath(SplitPath path, uint64_t file_size);

  const PathTable& table() const { return *table_; }
  uint64_t EstimateMemoryBytes() const;

 private:
  using Key = std::pair<uint32_t, std::string_view>;  // A directory and a name.
  // Hashes and compares keys, and the indexes that stand for them.
  struct KeyTraits {
    using is_transparent = void;

    Key GetKey(Key key) const { return key; }
    Key GetKey(uint32_t index) const { return {table->GetDirectory(index), table->GetName(index)}; }
    size_t operator()(const auto& value) const { return absl::HashOf(GetKey(value)); }
    bool operator()(const auto& left, const auto& right) const {
      return GetKey(left) == GetKey(right);
    }

    const PathTable* table = nullptr;
  };

  std::unique_ptr<PathTable> table_ = std::make_unique<PathTable>();
  absl::flat_hash_map<std::string, uint32_t> directories_;
  uint32_t last_directory_ = 0;
  absl::flat_hash_set<uint32_t, KeyTraits, KeyTraits> indexes_{0, KeyTraits{table_.get()},
                                                               KeyTraits{table_.get()}};
  uint64_t prefix_bytes_ = 0;
};

}  // namespace zenith
