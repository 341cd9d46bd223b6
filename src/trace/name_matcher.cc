#include "trace/name_matcher.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstring>

#include "trace/tuning.h"

namespace zenith {
namespace {

constexpr int kMaxSymlinkDepth = 4;

size_t CountLeading(std::string_view text, std::string_view characters) {
  return std::min(text.find_first_not_of(characters), text.size());
}

// Returns the size of the hash with which `text` starts, or 0. Build tools write at least seven
// hexadecimal digits, which conda prefixes with 'h'. Spack and Nix write 32 characters.
size_t MeasureHash(std::string_view text) {
  const std::string_view word(text.begin(), std::ranges::find_if_not(text, absl::ascii_isalnum));
  if (word.size() < 7 || std::ranges::none_of(word, absl::ascii_isdigit) ||
      std::ranges::all_of(word, absl::ascii_isdigit)) {
    return 0;
  }
  const std::string_view digits = word.substr(word.starts_with('h') ? 1 : 0);
  const bool is_hash = word.size() == 32 ? std::ranges::none_of(word, absl::ascii_isupper)
                                         : std::ranges::all_of(digits, absl::ascii_isxdigit);
  return is_hash ? word.size() : 0;
}

// Returns the size of the version, such as "2.1.0rc1" or "2.9.post0", with which `text` starts.
size_t MeasureVersion(std::string_view text) {
  constexpr std::string_view kSeparators[] = {".", "rc", "a", "b", ".post", ".dev"};
  size_t size = 0;
  while (size < text.size() && absl::ascii_isdigit(text[size])) {
    size += CountLeading(text.substr(size), "0123456789");
    const std::string_view rest = text.substr(size);
    const auto* separator = std::ranges::find_if(kSeparators, [&](std::string_view candidate) {
      return rest.size() > candidate.size() && rest.starts_with(candidate) &&
             absl::ascii_isdigit(rest[candidate.size()]);
    });
    if (separator != std::end(kSeparators)) size += separator->size();
  }
  return size;
}

// Returns how many versions in `name` equal their counterpart in `versions`, and how many have its
// number of components.
std::pair<int, int> RateVersions(std::string_view name,
                                 const std::vector<std::string_view>& versions) {
  std::vector<std::string_view> own_versions;
  MaskVersions(name, &own_versions);
  std::pair<int, int> rating;
  for (size_t index = 0; index < std::min(versions.size(), own_versions.size()); ++index) {
    if (own_versions[index] == versions[index]) ++rating.first;
    if (std::ranges::count(own_versions[index], '.') == std::ranges::count(versions[index], '.')) {
      ++rating.second;
    }
  }
  return rating;
}

}  // namespace

std::string MaskVersions(std::string_view path, std::vector<std::string_view>* versions) {
  std::string masked;
  for (size_t index = 0; index < path.size();) {
    const std::string_view rest = path.substr(index);
    size_t size = index == 0 || !absl::ascii_isalnum(path[index - 1]) ? MeasureHash(rest) : 0;
    if (size == 0) size = MeasureVersion(rest);
    masked += size == 0 ? path[index] : '#';
    if (size > 0 && versions != nullptr) versions->push_back(rest.substr(0, size));
    index += std::max<size_t>(size, 1);
  }
  return masked;
}

bool IsLaterVersion(const std::string& left, const std::string& right) {
  return strverscmp(left.c_str(), right.c_str()) > 0;
}

std::string_view FindArchitecture(std::string_view path) {
  constexpr std::pair<std::string_view, std::string_view> kNames[] = {
      {"x86_64", "x86_64"},   {"x86-64", "x86_64"},   {"amd64", "x86_64"},
      {"aarch64", "aarch64"}, {"arm64", "aarch64"},   {"ppc64le", "ppc64le"},
      {"ppc64el", "ppc64le"}, {"riscv64", "riscv64"}, {"s390x", "s390x"}};
  for (const auto& [name, architecture] : kNames) {
    if (path.find(name) != std::string_view::npos) return architecture;
  }
  return "";
}

bool MayShareArchitecture(std::string_view left_path, std::string_view right_path) {
  const std::string_view left = FindArchitecture(left_path);
  const std::string_view right = FindArchitecture(right_path);
  return left.empty() || right.empty() || left == right;
}

StatusOr<const NameMatcher::NamesByMask*> NameMatcher::ListVersionedNames(const TreeReader& reader,
                                                                          const Entry& directory) {
  if (!directories_.Contains(directory.listing)) {
    NamesByMask names;
    ZENITH_RETURN_IF_ERROR(reader.ListDirectory(directory, 0, [&](const Entry& entry) {
      const std::string masked_name = MaskVersions(entry.name);
      if (masked_name != entry.name) names[masked_name].push_back({entry.name, entry.is_symlink()});
      return true;
    }));
    directories_.Insert(directory.listing, std::move(names));
  }
  return directories_.Find(directory.listing);
}

StatusOr<EntryPtr> NameMatcher::FindChild(const TreeReader& reader, const Entry& directory,
                                          std::string_view name, bool may_be_symlink) {
  if (!directory.is_directory()) return nullptr;
  ZENITH_ASSIGN_OR_RETURN(EntryPtr child, reader.LookUp(directory, name));
  for (int depth = 0; child != nullptr && depth < kMaxSymlinkDepth; ++depth) {
    if (may_be_symlink || !child->is_symlink()) return child;
    ZENITH_ASSIGN_OR_RETURN(child, reader.LookUp(directory, child->symlink_target));
  }
  std::vector<std::string_view> versions;
  const std::string masked_name = MaskVersions(name, &versions);
  if (versions.empty() || directory.listing->name_count() > trace_tuning::kMaxSearchedNames)
    return nullptr;
  ZENITH_ASSIGN_OR_RETURN(const NamesByMask* names, ListVersionedNames(reader, directory));
  const auto found = names->find(masked_name);
  if (found == names->end() || found->second.size() > trace_tuning::kMaxVersionsPerName)
    return nullptr;

  std::string_view best_name;  // Empty after a tie.
  std::pair best_rating(-1, -1);
  for (const VersionedName& candidate : found->second) {
    if (candidate.is_symlink && !may_be_symlink) continue;
    const std::pair rating = RateVersions(candidate.name, versions);
    if (rating < best_rating) continue;
    best_name = rating == best_rating ? std::string_view() : candidate.name;
    best_rating = rating;
  }
  return reader.LookUp(directory, best_name);
}

StatusOr<EntryPtr> NameMatcher::FindPath(const TreeReader& reader, EntryPtr directory,
                                         std::string_view path) {
  EntryPtr entry = std::move(directory);
  for (const std::string_view name : SplitText(path, '/')) {
    if (entry == nullptr) break;
    ZENITH_ASSIGN_OR_RETURN(entry, FindChild(reader, *entry, name, false));
  }
  return entry;
}

}  // namespace zenith
