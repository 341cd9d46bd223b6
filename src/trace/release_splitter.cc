#include "trace/release_splitter.h"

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
                                              const TraceSet& set) {
  std::vector<bool> is_read(set.paths.size());
  for (const TraceSet::Step& step : set.traces.front().steps) {
    if (step.kind == StepKind::kRead) is_read[step.path_index] = true;
  }
  UsedDirectories directories = {{"", {}}};
  for (const auto& [prefix, first_path, end_path] : set.paths.directories()) {
    const size_t file_count =
        std::count(is_read.begin() + first_path, is_read.begin() + end_path, true);
    if (file_count > 0) directories[GetDirectoryPath(prefix)].direct_file_count = file_count;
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

bool IsSmallPackage(const TraceSet& set) {
  const std::vector<TraceSet::Step>& steps = set.traces.front().steps;
  uint64_t byte_count = 0;
  for (const TraceSet::Step& step : steps) byte_count += step.length;
  return byte_count <= kMaxPackageBytes && steps.size() <= kMaxPackageSteps;
}

// Returns the innermost directory with three quarters of the small releases below it, if they are
// at least kMinTreePackageCount.
std::optional<std::string> FindPackageTree(const std::map<std::string, TraceSet>& pieces) {
  std::map<std::string_view, size_t> package_counts;
  for (const auto& [release, piece] : pieces) {
    if (!IsSmallPackage(piece)) continue;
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

// `releases` has, for each directory of `set`, the release that gets its steps, or null.
std::map<std::string, TraceSet> DistributeSteps(const TraceSet& set,
                                                std::span<const std::string* const> releases) {
  std::map<const std::string*, std::pair<PathInterner, std::vector<TraceSet::Step>>> pieces;
  for (TraceSet::Step step : set.traces.front().steps) {
    const std::string* release = releases[set.paths.GetDirectory(step.path_index)];
    if (release == nullptr) continue;
    auto& [paths, steps] = pieces[release];
    SplitPath path = set.paths.GetSplitPath(step.path_index);
    path.prefix = GetRelativePath(path.prefix, *release);
    step.path_index = paths.InternPath(path, set.paths.GetFileSize(step.path_index));
    steps.push_back(step);
  }
  std::map<std::string, TraceSet> sets;
  for (auto& [release, piece] : pieces) {
    sets[*release] = MakeTraceSet(piece.first.table(),
                                  {{std::move(piece.second), set.traces.front().attributes}});
  }
  return sets;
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

StatusOr<std::map<std::string, TraceSet>> SplitIntoReleases(const TreeReader& reader,
                                                            const EntryPtr& root,
                                                            const TraceSet& set) {
  ZENITH_ASSIGN_OR_RETURN(const auto directories, ListUsedDirectories(reader, root, set));
  const auto releases = SelectReleases(directories.at(""));
  std::vector<const std::string*> owners;
  for (const PathTable::Directory& directory : set.paths.directories()) {
    std::string_view path = GetDirectoryPath(directory.prefix);
    while (!path.empty() && !releases.contains(path)) path = GetDirectoryPath(path);
    const auto release = releases.find(path);
    owners.push_back(release == releases.end() ? nullptr : &*release);
  }
  std::map<std::string, TraceSet> pieces = DistributeSteps(set, owners);
  const std::optional<std::string> tree = FindPackageTree(pieces);
  if (!tree) return pieces;
  std::set<std::string_view> large_releases;
  for (const auto& [release, piece] : pieces) {
    if (release != *tree && !IsSmallPackage(piece)) large_releases.insert(release);
  }
  for (size_t index = 0; index < owners.size(); ++index) {
    const bool is_in_tree =
        IsAtOrBelow(GetDirectoryPath(set.paths.directories()[index].prefix), *tree) &&
        (owners[index] == nullptr || !large_releases.contains(*owners[index]));
    owners[index] = is_in_tree ? &*tree : nullptr;
  }
  pieces[*tree] = std::move(DistributeSteps(set, owners).at(*tree));
  return pieces;
}

}  // namespace zenith
