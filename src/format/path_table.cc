#include "format/path_table.h"

#include <algorithm>

namespace zenith {

std::string SplitPath::ToString() const {
  std::string path;
  path.reserve(size());
  path.append(prefix).append(name);
  if (path.ends_with('/')) path.pop_back();
  return path;
}

uint32_t PathTable::AppendDirectory(std::string_view prefix) {
  directories_.push_back({std::string(prefix), size(), size()});
  prefix_bytes_ += prefix.size();
  return directories_.size() - 1;
}

uint32_t PathTable::AppendName(uint32_t directory, std::string_view name, uint64_t file_size) {
  names_ += name;
  paths_.push_back({file_size, directory, static_cast<uint32_t>(names_.size())});
  directories_[directory].end_path = size();
  return size() - 1;
}

std::string_view PathTable::GetName(uint32_t index) const {
  const uint32_t offset = index == 0 ? 0 : paths_[index - 1].name_end_offset;
  return {names_.data() + offset, paths_[index].name_end_offset - offset};
}

std::optional<uint32_t> PathTable::FindDirectory(std::string_view prefix) const {
  const auto found = std::ranges::lower_bound(directories_, prefix, {}, &Directory::prefix);
  if (found == directories_.end() || found->prefix != prefix) return std::nullopt;
  return found - directories_.begin();
}

std::optional<uint32_t> PathTable::FindPath(SplitPath path) const {
  const std::optional<uint32_t> directory = FindDirectory(path.prefix);
  if (!directory) return std::nullopt;
  const auto [first_path, end_path] =
      std::pair(directories_[*directory].first_path, directories_[*directory].end_path);
  const auto found = std::partition_point(
      paths_.begin() + first_path, paths_.begin() + end_path,
      [&](const Path& item) { return GetName(&item - paths_.data()) < path.name; });
  const auto index = static_cast<uint32_t>(found - paths_.begin());
  if (index == end_path || GetName(index) != path.name) return std::nullopt;
  return index;
}

std::pair<uint32_t, uint32_t> PathTable::FindSubtree(std::string_view prefix) const {
  const auto begin = std::ranges::lower_bound(directories_, prefix, {}, &Directory::prefix);
  const auto end = std::partition_point(begin, directories_.end(), [&](const Directory& item) {
    return item.prefix.starts_with(prefix);
  });
  return {begin - directories_.begin(), end - directories_.begin()};
}

uint64_t PathTable::EstimateMemoryBytes() const {
  return directories_.size() * sizeof(Directory) + prefix_bytes_ + paths_.size() * sizeof(Path) +
         names_.size();
}

uint32_t PathInterner::InternPath(SplitPath path, uint64_t file_size) {
  if (directories_.empty() || table_->directories()[last_directory_].prefix != path.prefix) {
    const auto [found, is_new] = directories_.try_emplace(
        absl::string_view(path.prefix.data(), path.prefix.size()), directories_.size());
    if (is_new) {
      table_->AppendDirectory(path.prefix);
      prefix_bytes_ += path.prefix.size();
    }
    last_directory_ = found->second;
  }
  const uint32_t index =
      *indexes_.lazy_emplace(Key(last_directory_, path.name), [&](const auto& construct) {
        construct(table_->AppendName(last_directory_, path.name, file_size));
      });
  table_->SetFileSize(index, std::max(table_->GetFileSize(index), file_size));
  return index;
}

uint64_t PathInterner::EstimateMemoryBytes() const {
  return table_->EstimateMemoryBytes() + indexes_.capacity() * (sizeof(uint32_t) + 1) +
         directories_.capacity() * sizeof(decltype(directories_)::value_type) + prefix_bytes_;
}

}  // namespace zenith
