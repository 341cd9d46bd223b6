#include "worker/preload/read_ahead_filter.h"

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
  if (IsReadAhead(read) || !preloader_.IsOwnRequest(request)) return false;
  if (read.offset + read.size == kReadAheadTestBytes) has_test_passed_ = true;
  return true;
}

}  // namespace zenith
