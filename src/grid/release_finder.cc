#include "grid/release_finder.h"

#include <algorithm>

#include "base/mutex.h"
#include "base/text.h"
#include "base/thread_pool.h"
#include "trace/path_lookup.h"
#include "trace/release_splitter.h"

namespace zenith {
namespace {

// Bounds the search for a release inside a candidate, so that a release costs the same at any size.
constexpr int kMaxProbedDirectoryCount = 48;
constexpr int kMaxProbedNameCount = 2048;

struct Directory {
  std::string path;
  Entry entry;
};

// Searches depth first, since the releases of a package tree can be ten levels down.
StatusOr<bool> ContainsRelease(const TreeReader& reader, const Entry& directory,
                               bool accepts_version_name, int& remaining_count) {
  std::vector<Entry> children;
  int name_count = 0;
  ZENITH_RETURN_IF_ERROR(reader.ListDirectory(directory, 0, [&](const Entry& child) {
    if (child.is_directory()) children.push_back(child);
    return ++name_count < kMaxProbedNameCount && std::ssize(children) < remaining_count;
  }));
  const auto has_version_name = [](const Entry& child) { return IsVersionName(child.name); };
  if (accepts_version_name && std::ranges::any_of(children, has_version_name)) return true;
  // The largest subdirectory is the most likely to hold releases.
  std::ranges::stable_sort(children, std::greater(),
                           [](const Entry& child) { return child.listing->counts().entry_count; });
  for (const Entry& child : children) {
    if (remaining_count-- <= 0) break;
    ZENITH_ASSIGN_OR_RETURN(const bool is_prefix, IsInstallPrefix(reader, child));
    if (is_prefix) return true;
    ZENITH_ASSIGN_OR_RETURN(const bool has_release,
                            ContainsRelease(reader, child, accepts_version_name, remaining_count));
    if (has_release) return true;
  }
  return false;
}

StatusOr<bool> IsRelease(const TreeReader& reader, const Entry& directory) {
  ZENITH_ASSIGN_OR_RETURN(const bool is_prefix, IsInstallPrefix(reader, directory));
  if (is_prefix) return true;
  const bool has_version_name = IsVersionName(directory.name);
  bool has_files = false;
  bool has_directories = false;
  int name_count = 0;
  ZENITH_RETURN_IF_ERROR(reader.ListDirectory(directory, 0, [&](const Entry& child) {
    has_files |= child.is_file();
    has_directories |= child.is_directory();
    return ++name_count < kMaxProbedNameCount;
  }));
  const bool has_standard_child =
      std::ranges::any_of(std::array{"bin", "lib", "lib64"}, [&](const char* name) {
        return IsDirectory(reader.LookUp(directory, name).value_or(nullptr).get());
      });
  if (has_directories && !has_files && !has_version_name && !has_standard_child) return false;
  int remaining_count = kMaxProbedDirectoryCount;
  ZENITH_ASSIGN_OR_RETURN(
      const bool has_release,
      ContainsRelease(reader, directory, !has_version_name && !has_standard_child,
                      remaining_count));
  return !has_release;
}

class ReleaseFinder {
 public:
  ReleaseFinder(const TreeReader& reader, const ReleaseSearch& search)
      : reader_(reader), search_(search) {}

  StatusOr<std::vector<FoundRelease>> Find(const Entry& top) {
    std::vector<Directory> level = {{search_.path, top}};
    for (uint64_t depth = 0; !level.empty(); ++depth) {
      ZENITH_RETURN_IF_ERROR(RunInParallel(level.size(), search_.thread_count, [&](size_t index) {
        return VisitDirectory(std::exchange(level[index], {}), depth);
      }));
      const MutexLock lock(mutex_);
      level = std::exchange(next_level_, {});
    }
    const MutexLock lock(mutex_);
    std::ranges::sort(releases_, {}, &FoundRelease::path);
    return std::move(releases_);
  }

 private:
  Status VisitDirectory(const Directory& directory, uint64_t depth) {
    if (search_.stop_token.stop_requested()) return CancelledError("the search was stopped");
    bool is_release = depth == search_.depth;
    if (!search_.depth && !directory.path.empty()) {
      ZENITH_ASSIGN_OR_RETURN(is_release, IsRelease(reader_, directory.entry));
    }
    if (is_release) {
      const MutexLock lock(mutex_);
      releases_.push_back(
          {directory.path, directory.entry.listing->counts(), directory.entry.mtime.seconds});
      return OkStatus();
    }
    bool is_within_limit = true;
    ZENITH_RETURN_IF_ERROR(reader_.ListDirectory(directory.entry, 0, [&](const Entry& child) {
      if (!child.is_directory()) return true;
      const MutexLock lock(mutex_);
      next_level_.push_back({AppendName(directory.path, child.name), child});
      return is_within_limit = ++directory_count_ <= search_.max_directory_count;
    }));
    if (is_within_limit) return OkStatus();
    return ResourceExhaustedError("{} has more than {} releases and directories above them",
                                  Quote("/" + search_.path), search_.max_directory_count);
  }

  const TreeReader& reader_;
  const ReleaseSearch& search_;
  Mutex mutex_;
  size_t directory_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<Directory> next_level_ ABSL_GUARDED_BY(mutex_);
  std::vector<FoundRelease> releases_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

StatusOr<std::vector<FoundRelease>> FindReleases(const TreeReader& reader, const Entry& directory,
                                                 const ReleaseSearch& search) {
  return ReleaseFinder(reader, search).Find(directory);
}

}  // namespace zenith
