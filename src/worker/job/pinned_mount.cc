#include "worker/job/pinned_mount.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include <cerrno>
#include <filesystem>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "worker/job/control_client.h"
#include "worker/vfs/tree_view.h"

namespace zenith {
namespace {

// These files accept one write, and no pwrite.
Status WriteProcessFile(const std::string& name, const std::string& content) {
  const std::string path = "/proc/self/" + name;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.is_valid() && write(file.get(), content.data(), content.size()) >= 0) return OkStatus();
  return ErrnoError(errno, "write " + path);
}

// The working directory may be in the live tree, which the bind mount has only covered.
Status ReenterWorkingDirectory(const std::string& mount_point, uint64_t revision) {
  std::error_code error;
  const std::string directory = std::filesystem::current_path(error);
  if (error || !(directory + "/").starts_with(mount_point + "/") || chdir(directory.c_str()) == 0)
    return OkStatus();
  return ErrnoError(errno,
                    fmt::format("working directory {} in revision {}", Quote(directory), revision));
}

}  // namespace

Status EnterMountNamespace(const std::string& mount_point) {
  if (unshare(CLONE_NEWNS) != 0) {
    const uid_t user_id = geteuid();
    const gid_t group_id = getegid();
    if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) {
      return ErrnoError(
          errno,
          "create a user namespace (a pinned mount needs root or unprivileged user namespaces)");
    }
    ZENITH_RETURN_IF_ERROR(WriteProcessFile("setgroups", "deny"));
    ZENITH_RETURN_IF_ERROR(WriteProcessFile("uid_map", fmt::format("{0} {0} 1", user_id)));
    ZENITH_RETURN_IF_ERROR(WriteProcessFile("gid_map", fmt::format("{0} {0} 1", group_id)));
  }
  if (mount(nullptr, mount_point.c_str(), nullptr, MS_SLAVE, nullptr) == 0) return OkStatus();
  return ErrnoError(errno, fmt::format("{} must be a mount point", Quote(mount_point)));
}

StatusOr<uint64_t> EnterPinnedMount(const std::string& mount_point,
                                    const RevisionSelector& selector) {
  nlohmann::json request = {{"command", "pin"}};
  if (selector.number) request["revision"] = *selector.number;
  if (!selector.tag.empty()) request["tag"] = selector.tag;
  ZENITH_ASSIGN_OR_RETURN(const nlohmann::json reply, SendControlRequest(mount_point, request));
  const uint64_t revision = reply.value("revision", uint64_t{0});
  if (reply.value("pinned", false)) return revision;

  std::error_code error;
  const std::string target = std::filesystem::canonical(mount_point, error);
  if (error) return ErrnoError(error.value(), Quote(mount_point));
  const std::string source = fmt::format("{}/{}/{}", target, kRevisionsDirectoryPath, revision);
  ZENITH_RETURN_IF_ERROR(EnterMountNamespace(target));
  if (mount(source.c_str(), target.c_str(), nullptr, MS_BIND, nullptr) != 0) {
    return ErrnoError(errno, fmt::format("mount revision {} on {}", revision, Quote(target)));
  }
  ZENITH_RETURN_IF_ERROR(ReenterWorkingDirectory(target, revision));
  return revision;
}

}  // namespace zenith
