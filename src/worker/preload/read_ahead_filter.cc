#include "worker/preload/read_ahead_filter.h"

#include <fcntl.h>
#include <unistd.h>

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
