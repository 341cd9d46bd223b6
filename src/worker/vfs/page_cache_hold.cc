#include "worker/vfs/page_cache_hold.h"

#include <fcntl.h>
#include <sys/wait.h>

#include "base/process.h"
#include "worker/inode/tree_view.h"
#include "worker/vfs/tuning.h"

namespace zenith {

std::vector<std::string> ListFilesToHold(const InodeTable& table, size_t max_count) {
  std::vector<CachedFile> files = table.ListCachedFiles();
  absl::flat_hash_map<NodeId, uint64_t> page_counts_by_tree;
  for (const CachedFile& file : files) page_counts_by_tree[file.revision_id] += file.page_count;
  std::erase_if(files, [&](const CachedFile& file) {
    return file.revision_id != 0 &&
           page_counts_by_tree[file.revision_id] < vfs_tuning::kMinTreePageCount;
  });
  std::ranges::sort(files, std::greater(), &CachedFile::page_count);
  files.resize(std::min(files.size(), max_count));
  std::vector<std::string> paths;
  for (const CachedFile& file : files) {
    const std::optional<Node> node = table.GetNodeByKey(file.key);
    if (!node) continue;
    paths.push_back(file.revision_id == 0 ? node->path
                                          : fmt::format("{}/{}/{}", kRevisionsDirectoryPath,
                                                        node->revision.number, node->path));
  }
  return paths;
}

Status RunWithFilesHeld(const FileDescriptor& mount_root, const std::vector<std::string>& paths,
                        std::atomic<pid_t>& holder_pid, absl::FunctionRef<Status()> function) {
  const auto hold_files = [&] {
    RaiseFileDescriptorLimit();
    for (const std::string& path : paths)
      std::ignore = openat(mount_root.get(), path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC);
    return raise(SIGSTOP);
  };
  ZENITH_ASSIGN_OR_RETURN(const pid_t pid, StartChildProcess(mount_root.get(), hold_files));
  holder_pid = pid;
  const auto has_stopped = [pid] {
    siginfo_t event = {};
    return waitid(P_PID, pid, &event, WSTOPPED | WEXITED | WNOHANG | WNOWAIT) != 0 ||
           event.si_pid != 0;
  };
  PollUntil(has_stopped, vfs_tuning::kHoldOpenTimeout);
  Status status = function();
  kill(pid, SIGKILL);
  WaitForProcess(pid).IgnoreError();
  holder_pid = 0;
  return status;
}

}  // namespace zenith
