#include "worker/vfs/page_cache_hold.h"

#include <fcntl.h>
#include <sys/wait.h>

#include "base/process.h"
#include "worker/inode/tree_view.h"
#include "worker/vfs/tuning.h"

namespace zenith {

std::string GetPathInMount(const CachedFile& file, const Node& node) {
  if (file.revision_id == 0) return node.path;
  return fmt::format("{}/{}/{}", kRevisionsDirectoryPath, node.revision.number, node.path);
}

std::vector<HeldFile> ListFilesToHold(const InodeTable& table, size_t max_count) {
  std::vector<CachedFile> files = table.ListCachedFiles();
  absl::flat_hash_map<NodeId, uint64_t> page_counts_by_tree;
  for (const CachedFile& file : files) page_counts_by_tree[file.revision_id] += file.page_count;
  std::erase_if(files, [&](const CachedFile& file) {
    return file.revision_id != 0 &&
           page_counts_by_tree[file.revision_id] < vfs_tuning::kMinTreePageCount;
  });
  std::ranges::sort(files, std::greater(), &CachedFile::page_count);
  files.resize(std::min(files.size(), max_count));
  std::vector<HeldFile> held_files;
  for (const CachedFile& file : files) {
    const std::optional<Node> node = table.GetNodeByKey(file.key);
    if (node) held_files.push_back({file.key, GetPathInMount(file, *node)});
  }
  return held_files;
}

Status RunWithFilesHeld(const FileDescriptor& mount_root, const std::vector<HeldFile>& files,
                        FileHolder& holder, absl::FunctionRef<Status()> function) {
  const auto hold_files = [&] {
    RaiseFileDescriptorLimit();
    for (const HeldFile& file : files)
      std::ignore = openat(mount_root.get(), file.path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC);
  };
  return RunWithChildProcess({mount_root.get()}, holder, hold_files, function);
}

Status RunWithChildProcess(std::vector<int> descriptors, FileHolder& holder,
                           absl::FunctionRef<void()> prepare,
                           absl::FunctionRef<Status()> function) {
  const auto run_child = [&] {
    prepare();
    return raise(SIGSTOP);
  };
  ZENITH_ASSIGN_OR_RETURN(const pid_t pid, StartChildProcess(std::move(descriptors), run_child));
  holder.is_wait_cancelled = false;
  holder.pid = pid;
  const auto has_stopped = [pid] {
    siginfo_t event = {};
    return waitid(P_PID, pid, &event, WSTOPPED | WEXITED | WNOHANG | WNOWAIT) != 0 ||
           event.si_pid != 0;
  };
  PollUntil([&] { return holder.is_wait_cancelled || has_stopped(); },
            vfs_tuning::kHoldOpenTimeout);
  Status status = function();
  kill(pid, SIGKILL);
  WaitForProcess(pid).IgnoreError();
  holder.pid = 0;
  return status;
}

}  // namespace zenith
