#include "worker/prefetch/trace/file_use_monitor.h"

#include "trace/path_lookup.h"

namespace zenith {
namespace {

size_t HashPath(std::string_view path) { return absl::HashOf(path); }

}  // namespace

void FileUseMonitor::Start(const ReleaseTracesPtr& traces) {
  const MutexLock lock(mutex_);
  is_started_ = true;
  traces_ = traces;
  remaining_file_count_ = kMaxFileCount;
}

void FileUseMonitor::Reset() {
  const MutexLock lock(mutex_);
  is_started_ = false;
  remaining_file_count_ = 0;
  unused_path_hashes_.Clear();
}

bool FileUseMonitor::ShouldExpireEntry(std::string_view directory, std::string_view name,
                                       bool is_new_inode) {
  if (!is_started_) return false;
  const std::string path = AppendName(directory, name);
  const MutexLock lock(mutex_);
  if (unused_path_hashes_.Contains(HashPath(path))) return true;
  const ReleaseTracesPtr traces = traces_.lock();
  if (!is_new_inode || remaining_file_count_ == 0 || traces == nullptr) return false;
  const std::optional<uint32_t> path_index = traces->FindPath(path);
  if (!path_index || traces->model.GetReaders(*path_index) == 0) return false;
  --remaining_file_count_;
  return unused_path_hashes_.Insert(HashPath(path));
}

bool FileUseMonitor::RecordLookup(std::string_view path) {
  if (!is_started_) return false;
  const MutexLock lock(mutex_);
  const bool is_monitored = unused_path_hashes_.Contains(HashPath(path));
  unused_path_hashes_.Erase(HashPath(path));
  return is_monitored;
}

bool FileUseMonitor::IsUnused(std::string_view path) const {
  const MutexLock lock(mutex_);
  return unused_path_hashes_.Contains(HashPath(path));
}

}  // namespace zenith
