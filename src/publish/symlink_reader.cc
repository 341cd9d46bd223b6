#include "publish/symlink_reader.h"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <array>
#include <cerrno>

#include "format/entry.h"
#include "format/path.h"

namespace zenith {
namespace {

// CernVM-FS also offers user.rawlink, but Linux denies that namespace to symlinks.
constexpr char kRawTargetAttribute[] = "xfsroot.rawlink";
constexpr char kRepositoryNameAttribute[] = "user.fqrn";

// A copy on a local file system may have the attribute too.
bool IsOnCvmfsMount(const FileDescriptor& directory) {
  struct statfs statistics {};
  return fgetxattr(directory.get(), kRepositoryNameAttribute, nullptr, 0) >= 0 &&
         (fstatfs(directory.get(), &statistics) != 0 || statistics.f_type == FUSE_SUPER_MAGIC);
}

}  // namespace

StatusOr<std::string> ReadRawSymlinkTarget(const FileDescriptor& directory, const std::string& name,
                                           std::string visible_target) {
  std::string target = std::move(visible_target);
  // getxattrat needs Linux 6.13, and the symlink's own path may exceed PATH_MAX.
  const std::string path = fmt::format("/proc/self/fd/{}/{}", directory.get(), name);
  std::array<char, kMaxSymlinkTargetBytes + 1> buffer;
  const ssize_t size = lgetxattr(path.c_str(), kRawTargetAttribute, buffer.data(), buffer.size());
  if (size >= 0) {
    target.assign(buffer.data(), size);
  } else if (const int error_number = errno; IsOnCvmfsMount(directory)) {
    return FailedPreconditionError(
        "CernVM-FS may have expanded variables in this symlink, and its raw target is unavailable "
        "({}); publish from a mount that lets this user read that attribute, or omit the symlink "
        "with --exclude",
        ErrnoError(error_number, kRawTargetAttribute));
  }
  if (!target.empty() && target.size() <= kMaxSymlinkTargetBytes) return target;
  return InvalidArgumentError(
      "the symlink has a target of {} bytes; expected 1 to {}; omit it with --exclude",
      target.size(), kMaxSymlinkTargetBytes);
}

}  // namespace zenith
