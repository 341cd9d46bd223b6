#include "worker/prefetch/trace/profile_resolver.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace zenith {
namespace {

constexpr size_t kMaxProfilesPerRelease = 16;
// A larger directory is not searched for a renamed entry.
constexpr uint64_t kMaxSearchedNames = 8192;
constexpr uint64_t kRangePaddingBytes = 32 * kKiB;

// Returns the offset and length in a file of `file_size` bytes that correspond to `range`.
std::pair<uint64_t, uint64_t> ScaleRange(const ProfileRange& range, uint64_t file_size) {
  if (file_size == range.file_size) return {range.offset, range.length};
  const auto scale = [&](uint64_t offset) {
    return static_cast<uint64_t>(static_cast<__uint128_t>(offset) * file_size / range.file_size);
  };
  const uint64_t begin = std::max(scale(range.offset), kRangePaddingBytes) - kRangePaddingBytes;
  const uint64_t end = std::min(scale(range.offset + range.length) + kRangePaddingBytes, file_size);
  return {begin, end - begin};
}

}  // namespace

std::string MaskVersions(std::string_view path) {
  std::string masked;
  bool is_in_version = false;
  for (size_t index = 0; index < path.size(); ++index) {
    const bool joins_digits = is_in_version && path[index] == '.' && index + 1 < path.size() &&
                              absl::ascii_isdigit(path[index + 1]);
    if (!joins_digits && !absl::ascii_isdigit(path[index])) {
      masked += path[index];
      is_in_version = false;
    } else if (!std::exchange(is_in_version, true)) {
      masked += '#';
    }
  }
  return masked;
}

std::optional<std::string> JoinProfilePath(std::span<const std::string> release,
                                           std::string_view relative_path) {
  for (; relative_path.starts_with("../"); relative_path.remove_prefix(3)) {
    if (release.empty()) return std::nullopt;
    release = release.first(release.size() - 1);
  }
  std::string path;
  for (const std::string& name : release) path.append(name).push_back('/');
  return path.append(relative_path);
}

StatusOr<std::vector<Entry>> ListProfiles(const TreeReader& reader, const Entry& release) {
  std::vector<Entry> profiles;
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, reader.LookUp(release, kProfileDirectoryName));
  if (directory == nullptr || !directory->is_directory()) return profiles;
  size_t visited_count = 0;
  ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*directory, 0, [&](const Entry& entry) {
    if (entry.is_file() && entry.size <= kMaxProfileBytes) profiles.push_back(entry);
    return ++visited_count < kMaxProfilesPerRelease;
  }));
  return profiles;
}

StatusOr<EntryPtr> ProfileResolver::FindChild(const TreeReader& reader, const Entry& directory,
                                              const std::string& directory_path,
                                              std::string_view name) {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr child, reader.LookUp(directory, name));
  if (child != nullptr && !child->is_symlink()) return child;
  const std::string masked_name = MaskVersions(name);
  if (!directory.is_directory() || masked_name == name ||
      directory.listing->name_count() > kMaxSearchedNames) {
    return nullptr;
  }
  const std::string path = directory_path + std::string(name);
  if (!replacements_.Contains(path)) {
    std::vector<std::string> matches;
    ZENITH_RETURN_IF_ERROR(reader.ListDirectory(directory, 0, [&](const Entry& entry) {
      if (!entry.is_symlink() && MaskVersions(entry.name) == masked_name) {
        matches.push_back(entry.name);
      }
      return matches.size() < 2;
    }));
    replacements_.Insert(path, matches.size() == 1 ? matches.front() : "");
  }
  return reader.LookUp(directory, *replacements_.Find(path));
}

StatusOr<std::optional<ResolvedRange>> ProfileResolver::Resolve(const TreeReader& reader,
                                                                const ProfileRange& range) {
  const std::optional<std::string> path = JoinProfilePath(release_, range.path);
  if (!path) return std::nullopt;
  ResolvedRange result;
  ZENITH_ASSIGN_OR_RETURN(result.file, reader.LoadRoot(root_));
  for (const std::string_view name : SplitText(*path, '/')) {
    ZENITH_ASSIGN_OR_RETURN(EntryPtr child, FindChild(reader, *result.file, result.path, name));
    if (child == nullptr) return std::nullopt;
    result.file = std::move(child);
    result.path.append(result.file->name).push_back('/');
  }
  if (!result.file->is_file()) return std::nullopt;
  result.path.pop_back();
  std::tie(result.offset, result.length) = ScaleRange(range, result.file->size);
  return result;
}

}  // namespace zenith
