#include "worker/fuse/mount_table.h"

#include <absl/strings/escaping.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cerrno>
#include <fstream>

#include "base/text.h"

namespace zenith {
namespace {

constexpr std::string_view kFileSystemType = "fuse.zenith";

// mountinfo writes space, tab, newline and backslash as octal escapes.
std::string UnescapeMountPath(std::string_view field) {
  std::string path;
  absl::CUnescape({field.data(), field.size()}, &path);
  return path;
}

std::optional<MountInfo> ParseMountLine(std::string_view line) {
  const std::vector<std::string_view> fields = SplitText(line, ' ');
  const auto separator = std::ranges::find(fields, "-");
  if (fields.size() < 8 || fields.end() - separator < 2 || separator[1] != kFileSystemType)
    return std::nullopt;
  const std::vector<std::string_view> device = SplitText(fields[2], ':');
  return MountInfo{
      makedev(ParseUint64(device.front()).value_or(0), ParseUint64(device.back()).value_or(0)),
      UnescapeMountPath(fields[3]), UnescapeMountPath(fields[4])};
}

}  // namespace

StatusOr<std::vector<MountInfo>> ListMounts(const std::string& process) {
  const std::string path = fmt::format("/proc/{}/mountinfo", process);
  std::ifstream file(path);
  if (!file) return ErrnoError(errno, path);
  std::vector<MountInfo> mounts;
  for (std::string line; std::getline(file, line);) {
    if (std::optional<MountInfo> mount = ParseMountLine(line)) mounts.push_back(*std::move(mount));
  }
  return mounts;
}

StatusOr<MountInfo> FindMount(const std::string& mount_point) {
  ZENITH_ASSIGN_OR_RETURN(const std::vector<MountInfo> mounts, ListMounts("self"));
  const auto found =
      std::ranges::find(mounts.rbegin(), mounts.rend(), mount_point, &MountInfo::mount_point);
  if (found == mounts.rend())
    return NotFoundError("{} is not a Zenith mount point", Quote(mount_point));
  return *found;
}

}  // namespace zenith
