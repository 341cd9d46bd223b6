#include "csi/volume_publisher.h"

#include <fcntl.h>
#include <sys/mount.h>

#include <filesystem>

#include "base/file_system.h"
#include "base/logging.h"
#include "base/text.h"
#include "catalog/revision_index.h"
#include "pin/mount_calls.h"
#include "pin/pins.h"
#include "worker/job/control_client.h"
#include "worker/job/node_mounts.h"

namespace zenith {
namespace {

namespace fs = std::filesystem;

struct VolumeSource {
  std::string repository;
  nlohmann::json pin_request = {{"command", "pin"}, {"volume", true}};  // See control_message.h.
};

StatusOr<VolumeSource> ParseAttributes(const std::map<std::string, std::string>& attributes) {
  VolumeSource source;
  for (const auto& [key, value] : attributes) {
    if (key == "repository") {
      source.repository = value;
    } else if (key == "tag") {
      ZENITH_RETURN_IF_ERROR(ValidateTagName(value));
      source.pin_request[key] = value;
    } else if (key == "revision") {
      const std::optional<uint64_t> number = ParseUint64(value);
      if (!number) return InvalidArgumentError("revision {} is not a number", Quote(value));
      source.pin_request[key] = *number;
    } else if (key.find("storage.k8s.io/") == std::string::npos &&
               !key.starts_with("storage.kubernetes.io/")) {
      // With a misspelled "tag", the pod would get another revision.
      return InvalidArgumentError(
          "unknown volume attribute {}; the attributes are repository, tag and revision",
          Quote(key));
    }
  }
  if (attributes.contains("tag") && attributes.contains("revision"))
    return InvalidArgumentError("the volume attributes tag and revision exclude each other");
  const std::string& name = source.repository;
  if (name.empty() || name.starts_with('.') ||
      name.find_first_of(std::string("/\0", 2)) != std::string::npos) {
    return InvalidArgumentError("the volume attribute repository must name a mount, and not {}",
                                Quote(name));
  }
  return source;
}

// Returns the root of the live tree at `path`, which an automounter may mount now.
StatusOr<FileDescriptor> OpenRepository(const std::string& path) {
  FileDescriptor root(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  ZENITH_ASSIGN_OR_RETURN(const MountTable table, LoadMountTable());
  const MountInfo* mount = FindMountOfDescriptor(table, root.get());
  std::error_code error;
  if (mount == nullptr || !mount->is_zenith() || mount->root != "/" ||
      mount->mount_point != fs::canonical(path, error)) {
    return NotFoundError("this node has no Zenith mount at {}", Quote(path));
  }
  return root;
}

Status CheckExistingVolume(const MountInfo& mount, const VolumeSource& source) {
  const std::optional<uint64_t> revision = GetMountedRevision(mount);
  if (revision && source.pin_request.value("revision", *revision) == *revision) return OkStatus();
  return AlreadyExistsError("{} has another mount", Quote(mount.mount_point));
}

Status MountVolume(const std::string& mount_point, const VolumeSource& source,
                   const std::string& target) {
  ZENITH_ASSIGN_OR_RETURN(const MountTable table, LoadMountTable());
  if (const MountInfo* mount = FindTopMount(table, target))
    return CheckExistingVolume(*mount, source);
  ZENITH_ASSIGN_OR_RETURN(const FileDescriptor root, OpenRepository(mount_point));
  ZENITH_ASSIGN_OR_RETURN(const nlohmann::json reply,
                          SendControlRequest(mount_point, source.pin_request));
  const uint64_t revision = reply.value("revision", uint64_t{0});
  if (const std::string warning = reply.value("warning", ""); !warning.empty())
    LogWarning("{}: {}", Quote(target), warning);
  const FileDescriptor tree = OpenPath(root.get(), fmt::format(".{}/{}", kRevisionsRoot, revision));
  if (!tree.is_valid()) return ErrnoError(errno, fmt::format("open revision {}", revision));
  if (mkdir(target.c_str(), 0750) != 0 && errno != EEXIST) return PathError("create", target);
  if (!AttachMount(CloneMount(tree), OpenPath(AT_FDCWD, target)))
    return PathError("mount on", target);
  LogInfo("{} has revision {} of {}", Quote(target), revision, Quote(source.repository));
  return OkStatus();
}

Status UnmountVolume(const std::string& target) {
  ZENITH_ASSIGN_OR_RETURN(const MountTable table, LoadMountTable());
  if (const MountInfo* mount = FindTopMount(table, target)) {
    if (!GetMountedRevision(*mount))
      return FailedPreconditionError("the mount at {} is no Zenith volume", Quote(target));
    // It must not wait for a mount daemon, which may be dead or stopped.
    if (umount2(target.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) != 0)
      return PathError("unmount", target);
  }
  return rmdir(target.c_str()) == 0 || errno == ENOENT ? OkStatus() : PathError("remove", target);
}

}  // namespace

Status VolumePublisher::RunExclusively(const std::string& target_path,
                                       const std::function<Status(const std::string&)>& operation) {
  const fs::path path = (fs::path(target_path).lexically_normal() / "").parent_path();
  if (!path.is_absolute() || !path.has_filename() || target_path.find('\0') != std::string::npos)
    return InvalidArgumentError("target_path {} is not an absolute path", Quote(target_path));
  // The last name is not resolved, because that would call a mount daemon.
  std::error_code error;
  const std::string target = fs::weakly_canonical(path.parent_path(), error) / path.filename();
  if (error) return PathError("resolve", target_path, error.value());
  if (const MutexLock lock(mutex_); !busy_paths_.insert(target).second)
    return AbortedError("another call for {} is in progress", Quote(target));
  Status status = operation(target);
  const MutexLock lock(mutex_);
  busy_paths_.erase(target);
  return status;
}

Status VolumePublisher::PublishVolume(const std::string& target_path,
                                      const std::map<std::string, std::string>& attributes) {
  ZENITH_ASSIGN_OR_RETURN(const VolumeSource source, ParseAttributes(attributes));
  const std::string mount_point = fs::path(mounts_directory_) / source.repository;
  return RunExclusively(target_path, std::bind_front(MountVolume, mount_point, source));
}

Status VolumePublisher::UnpublishVolume(const std::string& target_path) {
  return RunExclusively(target_path, UnmountVolume);
}

}  // namespace zenith
