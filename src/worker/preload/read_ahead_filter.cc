#include "worker/preload/read_ahead_filter.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/file_descriptor.h"
#include "worker/inode/tree_view.h"

namespace zenith {

bool ReadAheadFilter::CanRefuseReadAhead(const MountedTree& tree) {
  if (preloader_.IsAvailable() && !has_test_started_.exchange(true)) {
    LookupTaskEncoder task(tree);
    task.AddDirectory(kReservedDirectoryPath, 0);
    task.AddSequentialRead(kReadAheadTestName);
    preloader_.SubmitGuess(std::move(task));
  }
  return has_test_passed_;
}

bool ReadAheadFilter::TryRefuseOnce(const Request& request, const MountedTree& tree) {
  constexpr size_t kMaxRefusedRangeCount = 4096;
  const auto read = request.GetArgument<fuse_read_in>();
  if (!IsReadAhead(read)) return false;
  if (CanRefuseReadAhead(tree)) return true;
  const RefusedRange range{request.header().nodeid, read.offset, read.offset + read.size};
  const auto contains_range = [&](const RefusedRange& refused) {
    return refused.node_id == range.node_id && refused.begin_offset <= range.begin_offset &&
           range.end_offset <= refused.end_offset;
  };
  const bool may_be_folio = std::has_single_bit(read.size) && read.offset % read.size == 0;
  const MutexLock lock(mutex_);
  if (may_be_folio && std::ranges::any_of(refused_ranges_, contains_range)) return false;
  if (refused_ranges_.size() == kMaxRefusedRangeCount) refused_ranges_.pop_front();
  refused_ranges_.push_back(range);
  return true;
}

bool ReadAheadFilter::AcceptTestRead(const Request& request) {
  const auto read = request.GetArgument<fuse_read_in>();
  const bool is_test =
      preloader_.IsOwnRequest(request) || std::cmp_equal(request.header().pid, getpid());
  if (IsReadAhead(read) || !is_test) return false;
  if (read.offset + read.size == kReadAheadTestBytes) has_test_passed_ = true;
  return true;
}

bool RunReadAheadTest(const std::string& mount_point) {
  const FileDescriptor file(
      open(fmt::format("{}/{}", mount_point, kReadAheadTestPath).c_str(), O_RDONLY | O_CLOEXEC));
  std::string buffer(kReadAheadTestBytes, '\0');
  return std::cmp_equal(read(file.get(), buffer.data(), buffer.size()), buffer.size());
}

}  // namespace zenith
