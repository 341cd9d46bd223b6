#include "export/tree_verifier.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <atomic>
#include <filesystem>

#include "base/thread_pool.h"
#include "export/export_source.h"
#include "export/file_selection.h"
#include "export/file_sink.h"

namespace zenith {
namespace {

constexpr size_t kMaxListedPathCount = 10;
constexpr int kMaxThreadCount = 8;

StatusOr<std::string> ReadRevisionNumber(const std::string& tree) {
  constexpr uint64_t kMaxFileBytes = 32;
  const StatusOr<std::string> text =
      ReadFile(GetRealFileSystem(), tree + "/" + GetRevisionFilePath(), kMaxFileBytes);
  if (!text.ok()) return AddContext(text.status(), "--verify needs a tree or a mounted image");
  const std::string number(absl::StripAsciiWhitespace(*text));
  if (ParseUint64(number)) return number;
  return DataLossError("{} of {} holds no number", GetRevisionFilePath(), Quote(tree));
}

// `entry` is a directory or a symlink.
bool IsSameEntry(const std::string& path, const Entry& entry,
                 const ExportedAttributes& exported_attributes) {
  std::error_code error;
  if (entry.is_symlink())
    return std::filesystem::read_symlink(path, error).native() == entry.symlink_target;
  struct stat attributes = {};
  return lstat(path.c_str(), &attributes) == 0 && attributes.st_mode == (S_IFDIR | entry.mode) &&
         exported_attributes.MatchEntry(path, entry);
}

bool IsSameInode(const std::string& path, const std::string& other_path) {
  struct stat attributes = {};
  struct stat other = {};
  return lstat(path.c_str(), &attributes) == 0 && lstat(other_path.c_str(), &other) == 0 &&
         attributes.st_dev == other.st_dev && attributes.st_ino == other.st_ino;
}

// Returns the paths, relative to `tree`, that are absent, changed or not in `selection`.
StatusOr<std::set<std::string>> FindDifferences(const ExportOptions& options,
                                                const FileSelection& selection) {
  const std::string prefix = options.output_path + "/";
  const ExportedAttributes exported_attributes(prefix + "..");
  std::set<std::string> differences;
  absl::flat_hash_set<std::string> expected_paths = {std::string(kReservedRootName),
                                                     GetRevisionFilePath()};
  std::vector<std::string> directories = {std::string(kReservedRootName)};
  ZENITH_RETURN_IF_ERROR(selection.VisitEntries([&](const std::string& path, const Entry& entry) {
    expected_paths.insert(path);
    if (entry.is_file()) return OkStatus();
    const EntryPtr expanded = options.variants.ExpandEntry(entry);
    if (!IsSameEntry(prefix + path, expanded != nullptr ? *expanded : entry, exported_attributes))
      differences.insert(path);
    if (entry.is_directory()) directories.push_back(path);
    return OkStatus();
  }));
  for (const auto& [path, first_path] : selection.hard_links()) {
    expected_paths.insert(path);
    if (!IsSameInode(prefix + path, prefix + first_path)) differences.insert(path);
  }
  for (const std::string& directory : directories) {
    const auto names = GetRealFileSystem().ListDirectory(prefix + directory);
    if (!names.ok()) differences.insert(directory);
    for (const std::string& name : names.value_or(std::vector<std::string>())) {
      const std::string path = directory.empty() ? name : directory + "/" + name;
      if (!expected_paths.contains(path)) differences.insert(path);
    }
  }
  Mutex mutex;
  absl::flat_hash_set<ino_t> linked_inodes;
  std::atomic<uint64_t> compared_bytes = 0;
  const auto compare_batch = [&](uint64_t /*first_index*/, const std::vector<StreamedFile>& files) {
    for (const auto& [path, file] : files) {
      options.on_progress("comparing files", compared_bytes += file.size, 0);
      struct stat attributes = {};
      const bool exists = lstat((prefix + path).c_str(), &attributes) == 0;
      time_t& seconds = attributes.st_mtim.tv_sec;
      if (seconds == GetImageTime(file)) seconds = file.mtime.seconds;
      const bool is_same =
          exists && IsSameFile(prefix + path, attributes, file, exported_attributes);
      const MutexLock lock(mutex);
      // A program that removes duplicates may have made two files one.
      if (!is_same || (attributes.st_nlink > 1 && !linked_inodes.insert(attributes.st_ino).second))
        differences.insert(path);
    }
    return OkStatus();
  };
  ZENITH_RETURN_IF_ERROR(
      selection.VisitFiles(std::min(GetCoreCount(), kMaxThreadCount), compare_batch));
  return differences;
}

}  // namespace

StatusOr<ExportResult> VerifyTree(const ExportOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const std::string number, ReadRevisionNumber(options.output_path));
  ZENITH_ASSIGN_OR_RETURN(const auto source, ExportSource::Open(options));
  ZENITH_ASSIGN_OR_RETURN(const RevisionRecord revision,
                          source->FindRevision(options.revision.value_or(number)));
  if (ParseUint64(number) != revision.revision) {
    return DataLossError("{} has revision {}, not {}", Quote(options.output_path), number,
                         revision.revision);
  }
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, source->reader().LoadRoot(revision.root));
  std::vector<TreePath> passed_directories;
  ZENITH_ASSIGN_OR_RETURN(const auto paths,
                          source->ResolvePaths(root, options.paths, {}, &passed_directories));
  FileSelection selection(source->reader(), root, paths, std::move(passed_directories),
                          options.keeps_extended_attributes);
  ZENITH_RETURN_IF_ERROR(selection.FindHardLinks());
  ZENITH_ASSIGN_OR_RETURN(const auto differences, FindDifferences(options, selection));
  if (differences.empty())
    return ExportResult{revision.revision, source->fetcher().GetStatistics().fetched_bytes};
  std::vector<std::string> listed_paths;
  for (const std::string& path : differences) {
    if (listed_paths.size() < kMaxListedPathCount) listed_paths.push_back(Quote("/" + path));
  }
  return DataLossError(
      "{} differs from revision {} in {} changed, absent, added or unreadable entries: {}{}",
      Quote(options.output_path), revision.revision, differences.size(),
      fmt::join(listed_paths, ", "), differences.size() > listed_paths.size() ? ", ..." : "");
}

}  // namespace zenith
