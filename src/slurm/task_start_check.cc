#include "slurm/task_start_check.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <filesystem>

#include "pin/caller_check.h"

namespace zenith {
namespace {

bool ShowsRevision(const FileDescriptor& root, uint64_t revision) {
  const ScopedPinningName thread_name;  // `root` is a live directory.
  const FileDescriptor file(openat(root.get(), ".zenith/revision", O_RDONLY | O_CLOEXEC));
  std::array<char, 32> text = {};
  return read(file.get(), text.data(), text.size() - 1) > 0 &&
         std::strtoull(text.data(), nullptr, 10) == revision;
}

}  // namespace

void TaskStartCheck::AddMount(const MountTable& table, const std::string& mount_point,
                              uint64_t revision) {
  FileDescriptor root(open(mount_point.c_str(), O_PATH | O_CLOEXEC));
  const MountInfo* mount = FindMountOfDescriptor(table, root.get());
  if (mount == nullptr) return;
  const bool has_pinned_revision = ShowsRevision(root, revision);
  mounts_.push_back({std::move(root), mount->device_number, revision, has_pinned_revision});
}

void TaskStartCheck::RecordWorkingDirectory() {
  const MountTable table = ReadMountTable().value_or(MountTable());
  const MountInfo* mount = FindWorkingDirectoryMount(table);
  starts_in_zenith_mount_ = mount != nullptr && mount->is_zenith();
}

std::optional<std::string> TaskStartCheck::Verify() const {
  // Slurm runs a task in /tmp if it cannot enter the requested directory.
  std::error_code error;
  if (starts_in_zenith_mount_ && (std::filesystem::equivalent(".", "/tmp", error) ||
                                  std::filesystem::equivalent(".", "/", error))) {
    return "the job's revision lacks the working directory";
  }
  struct stat input = {};
  if (fstat(STDIN_FILENO, &input) != 0) return std::nullopt;
  for (const LiveMount& mount : mounts_) {
    // The live revision never decreases, so it was the same when the input was opened.
    if (mount.device_number == input.st_dev &&
        !(mount.had_pinned_revision && ShowsRevision(mount.root, mount.pinned_revision))) {
      return "Slurm has opened standard input in another revision; redirect it inside the task";
    }
  }
  return std::nullopt;
}

}  // namespace zenith
