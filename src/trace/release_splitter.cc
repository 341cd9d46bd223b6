#include "trace/release_splitter.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <deque>
#include <set>

#include "trace/path_lookup.h"
#include "trace/release_map.h"
#include "trace/tuning.h"

namespace zenith {
namespace {

using namespace trace_tuning;

// A directory in or below which the job has read files.
struct UsedDirectory {
  std::string_view path;
  EntryPtr entry;
  std::vector<const UsedDirectory*> children;
  bool is_install_prefix = false;
  // Numbers of distinct files that were read.
  size_t direct_file_count = 0;
  size_t total_file_count = 0;
  size_t prefix_file_count = 0;  // In install prefixes, this directory included.
};

using UsedDirectories = std::map<std::string_view, UsedDirectory>;

StatusOr<UsedDirectories> ListUsedDirectories(const TreeReader& reader, const EntryPtr& root,
                                              const Profile& steps) {
  UsedDirectories directories = {{"", {}}};
  absl::flat_hash_set<std::string_view> files;
  for (const ProfileStep& step : steps) {
    if (step.kind != StepKind::kRead || !files.insert(step.path).second) continue;
    ++directories[GetDirectoryPath(step.path)].direct_file_count;
  }
  PathLookup lookup(reader, root);
  // A parent sorts before its children, so it is visited after them.
  for (auto position = directories.end(); position != directories.begin();) {
    auto& [path, directory] = *--position;
    directory.path = path;
    ZENITH_ASSIGN_OR_RETURN(directory.entry, lookup.FindEntry(path));
    if (!IsDirectory(directory.entry.get())) return NotFoundError("no directory {}", Quote(path));
    ZENITH_ASSIGN_OR_RETURN(directory.is_install_prefix, IsInstallPrefix(reader, *directory.entry));
    directory.total_file_count += directory.direct_file_count;
    if (directory.is_install_prefix) directory.prefix_file_count = directory.total_file_count;
    if (path.empty()) break;
    UsedDirectory& parent = directories[GetDirectoryPath(path)];
    parent.children.push_back(&directory);
    parent.total_file_count += directory.total_file_count;
    parent.prefix_file_count += directory.prefix_file_count;
  }
  return directories;
}

// Counts the files in install prefixes below `directory`, and in directories with version names up
// to `level_count` levels below it.
size_t CountNestedFiles(const UsedDirectory& directory, int level_count) {
  size_t file_count = 0;
  for (const UsedDirectory* child : directory.children) {
    if (child->is_install_prefix || IsVersionName(child->entry->name)) {
      file_count += child->total_file_count;
    } else {
      file_count +=
          level_count > 1 ? CountNestedFiles(*child, level_count - 1) : child->prefix_file_count;
    }
  }
  return file_count;
}

bool IsRelease(const UsedDirectory& directory) {
  if (directory.is_install_prefix) return true;
  if (4 * CountNestedFiles(directory, 2) >= directory.total_file_count) return false;
  const std::string_view name = GetLastName(directory.path);
  if (IsVersionName(name) || directory.children.size() >= kMinWideChildCount ||
      2 * directory.direct_file_count >= directory.total_file_count) {
    return true;
  }
  if (name.empty() || (directory.children.size() == 1 && directory.direct_file_count == 0)) {
    return false;
  }
  // Tests whether the subdirectories that the job has entered hold at least half the entries of
  // `directory`.
  uint64_t entry_count = directory.entry->listing->name_count();
  for (const UsedDirectory* child : directory.children) {
    entry_count += child->entry->listing->counts().entry_count;
  }
  return 2 * entry_count >= directory.entry->listing->counts().entry_count;
}

// Breadth first, so that kMaxReleasesPerTrace drops the deepest directories.
std::set<std::string, std::less<>> SelectReleases(const UsedDirectory& root) {
  std::set<std::string, std::less<>> releases;
  for (std::deque pending = {&root}; !pending.empty() && releases.size() < kMaxReleasesPerTrace;
       pending.pop_front()) {
    const UsedDirectory& directory = *pending.front();
    const bool is_release = IsRelease(directory);
    // A directory above the releases gets a trace too if the job reads several files directly in
    // it, such as setup scripts.
    if (is_release || directory.direct_file_count > 1) releases.emplace(directory.path);
    if (!is_release) std::ranges::copy(directory.children, std::back_inserter(pending));
  }
  return releases;
}

bool IsSmallPackage(const Profile& steps) {
  uint64_t byte_count = 0;
  for (const ProfileStep& step : steps) byte_count += step.length;
  return byte_count <= kMaxPackageBytes && steps.size() <= kMaxPackageSteps;
}

// Returns the innermost directory with three quarters of the small releases below it, if they are
// at least kMinTreePackageCount.
std::optional<std::string> FindPackageTree(const std::map<std::string, Profile>& pieces) {
  std::map<std::string_view, size_t> package_counts;
  for (const auto& [release, steps] : pieces) {
    if (!IsSmallPackage(steps)) continue;
    for (std::string_view path = release; !path.empty();) {
      ++package_counts[path = GetDirectoryPath(path)];
    }
  }
  std::optional<std::string> tree;
  for (const auto& [path, count] : package_counts) {
    if (count >= kMinTreePackageCount && 4 * count >= 3 * package_counts.at("")) tree = path;
  }
  return tree;
}

void AppendStep(ProfileStep step, const std::string& release, Profile& piece) {
  if (!release.empty()) step.path.erase(0, release.size() + 1);
  piece.push_back(std::move(step));
}

}  // namespace

bool IsVersionName(std::string_view name) {
  for (size_t index = 1; index + 1 < name.size(); ++index) {
    if (name[index] == '.' && absl::ascii_isdigit(name[index - 1]) &&
        absl::ascii_isdigit(name[index + 1])) {
      return true;
    }
  }
  return std::ranges::any_of(SplitText(name, '-'), [](std::string_view part) {
    if (part.starts_with('v')) part.remove_prefix(1);
    return !part.empty() && absl::ascii_isdigit(part.front());
  });
}

StatusOr<bool> IsInstallPrefix(const TreeReader& reader, const Entry& directory) {
  SubtreeCounts standard;
  bool has_programs = false;
  bool has_libraries = false;
  for (const std::string_view name :
       {"bin", "include", "lib", "lib64", "libexec", "share", "usr"}) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr child, reader.LookUp(directory, name));
    if (child == nullptr || child->is_file()) continue;
    standard += GetSubtreeCounts(*child);
    has_programs = has_programs || name == "bin";
    has_libraries = has_libraries || name.starts_with("lib");
  }
  if (standard.entry_count == 0) return false;
  const SubtreeCounts& total = directory.listing->counts();
  return ((has_programs && has_libraries) || IsVersionName(directory.name)) &&
         (standard.entry_count > total.entry_count / 4 ||
          standard.byte_count > total.byte_count / 4);
}

StatusOr<std::map<std::string, Profile>> SplitIntoReleases(const TreeReader& reader,
                                                           const EntryPtr& root, Profile steps) {
  ZENITH_ASSIGN_OR_RETURN(const auto directories, ListUsedDirectories(reader, root, steps));
  const auto releases = SelectReleases(directories.at(""));
  const auto get_directory = [](const ProfileStep& step) -> std::string_view {
    return step.kind == StepKind::kListing ? std::string_view(step.path)
                                           : GetDirectoryPath(step.path);
  };
  const auto find_release = [&](const ProfileStep& step) -> const std::string* {
    std::string_view directory = get_directory(step);
    while (!directory.empty() && !releases.contains(directory)) {
      directory = GetDirectoryPath(directory);
    }
    const auto release = releases.find(directory);
    return release == releases.end() ? nullptr : &*release;
  };
  std::map<std::string, Profile> pieces;
  for (const ProfileStep& step : steps) {
    if (const std::string* release = find_release(step))
      AppendStep(step, *release, pieces[*release]);
  }
  const std::optional<std::string> tree = FindPackageTree(pieces);
  if (!tree) return pieces;
  std::set<std::string_view> large_releases;
  for (const auto& [release, piece] : pieces) {
    if (release != *tree && !IsSmallPackage(piece)) large_releases.insert(release);
  }
  Profile& tree_steps = pieces[*tree] = {};
  for (ProfileStep& step : steps) {
    const std::string* release = find_release(step);
    if (IsAtOrBelow(get_directory(step), *tree) &&
        (release == nullptr || !large_releases.contains(*release))) {
      AppendStep(std::move(step), *tree, tree_steps);
    }
  }
  return pieces;
}

}  // namespace zenith
