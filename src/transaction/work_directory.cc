#include "transaction/work_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>

#include "base/file_system.h"
#include "format/wire_fields.h"
#include "publish/spool_file.h"

namespace zenith {
namespace {

constexpr std::string_view kFormat1Magic = "zenith-transaction 1\n";
constexpr std::string_view kMagic = "zenith-transaction 2\n";
constexpr char kStateFileName[] = "/base";
constexpr char kLockFileName[] = "/lock";
constexpr uint64_t kMaxStateFileBytes = 4 * kMiB;

std::string GetLogName(uint64_t rebase_count) {
  return rebase_count == 0 ? "log" : fmt::format("log.{}", rebase_count);
}

std::string ReadBootId() {
  return ReadFile(GetRealFileSystem(), "/proc/sys/kernel/random/boot_id", kKiB).value_or("");
}

std::optional<WorkState> DecodeState(std::string_view bytes) {
  ByteReader reader(bytes);
  const std::string_view magic = reader.ReadBytes(kMagic.size());
  WorkState state{{ReadTreePath(reader), reader.ReadVarint(), std::string(reader.ReadString())}};
  if (magic == kFormat1Magic) {
    state.base.writable_paths = {state.base.path};
    state.began_in_format_1 = true;
  } else if (magic == kMagic) {
    state.base.writable_paths = ReadList(reader, bytes.size(), ReadTreePath);
    state.rebase_count = reader.ReadVarint();
    state.publish_ids = ReadList(reader, bytes.size(),
                                 [](ByteReader& list) { return std::string(list.ReadString()); });
    state.began_in_format_1 = ReadBool(reader);
    state.boot_id = reader.ReadString();
  }
  if (!reader.IsFullyConsumed() || state.base.writable_paths.empty()) return std::nullopt;
  return state;
}

}  // namespace

StatusOr<WorkDirectory> WorkDirectory::Create(TransactionBase base) {
  std::string path = GetSpoolDirectory() + "/zenith-transaction-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    return ErrnoError(errno, fmt::format("cannot create {} (set TMPDIR)", Quote(path)));
  }
  WorkDirectory work;
  ZENITH_RETURN_IF_ERROR(work.OpenDirectory(path));
  ZENITH_ASSIGN_OR_RETURN(work.lock_, LockFile(work.GetDescriptorPath() + kLockFileName));
  ZENITH_RETURN_IF_ERROR(work.SaveState({.base = std::move(base), .boot_id = ReadBootId()}));
  return work;
}

StatusOr<WorkDirectory> WorkDirectory::Open(const std::string& path, bool accepts_unverified_work) {
  WorkDirectory work;
  const std::string error_context = Quote(path) + " is not the work directory of a transaction";
  ZENITH_RETURN_IF_ERROR(AddContext(work.OpenDirectory(path), error_context));
  const std::string directory = work.GetDescriptorPath();
  if (access((directory + kStateFileName).c_str(), F_OK) != 0) {
    return ErrnoError(errno, error_context);
  }
  ZENITH_RETURN_IF_ERROR(work.CheckOwnership());
  StatusOr<FileDescriptor> lock = LockFile(directory + kLockFileName);
  ZENITH_RETURN_IF_ERROR(AddContext(lock.status(), Quote(path)));
  work.lock_ = *std::move(lock);
  ZENITH_ASSIGN_OR_RETURN(
      const std::string bytes,
      ReadFile(GetRealFileSystem(), directory + kStateFileName, kMaxStateFileBytes));
  std::optional<WorkState> state = DecodeState(bytes);
  if (!state) return InvalidArgumentError("{}", error_context);
  work.state_ = *std::move(state);
  const bool is_format_1 = bytes.starts_with(kFormat1Magic);
  const std::string previous_boot_id = std::exchange(work.state_.boot_id, ReadBootId());
  if (!is_format_1 && previous_boot_id == work.state_.boot_id) return work;
  if (!accepts_unverified_work) {
    return FailedPreconditionError(
        "{} {}; it is unchanged: add --accept-unverified-work to resume it, with --dry-run to "
        "inspect its files first",
        Quote(path),
        is_format_1
            ? "was left by an earlier version, which recorded neither lost writes nor "
              "whether the work was committed (see `zenith log`)"
            : "was written before a reboot, and may lack writes unless the machine was shut "
              "down cleanly");
  }
  ZENITH_RETURN_IF_ERROR(work.SaveState(work.state_));
  return work;
}

Status WorkDirectory::OpenDirectory(const std::string& path) {
  std::error_code error;
  path_ = std::filesystem::canonical(path, error);
  if (error) return ErrnoError(error.value(), Quote(path));
  ZENITH_ASSIGN_OR_RETURN(directory_,
                          GetRealFileSystem().OpenDescriptor(path_, O_RDONLY | O_DIRECTORY, 0));
  return OkStatus();
}

std::string WorkDirectory::GetDescriptorPath() const {
  return fmt::format("/proc/self/fd/{}", directory_.get());
}

Status WorkDirectory::CheckOwnership() const {
  struct stat attributes {};
  if (fstat(directory_.get(), &attributes) != 0) return PathError("stat", path_);
  if (attributes.st_uid != geteuid() || (attributes.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return PermissionDeniedError("{} has owner {} and mode {:o}; expected owner {} and mode 700",
                                 Quote(path_), attributes.st_uid, attributes.st_mode & ALLPERMS,
                                 geteuid());
  }
  const std::string directory = GetDescriptorPath();
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    // A running transaction may remove the entry.
    if (lstat(entry->path().c_str(), &attributes) != 0 && errno == ENOENT) continue;
    if (attributes.st_uid != geteuid() ||
        !(S_ISREG(attributes.st_mode) || S_ISDIR(attributes.st_mode))) {
      return PermissionDeniedError("{} is not a regular file or directory of user {}",
                                   Quote(path_ + entry->path().native().substr(directory.size())),
                                   geteuid());
    }
  }
  return error ? PathError("list", path_, error.value()) : OkStatus();
}

StatusOr<std::unique_ptr<WorkLog>> WorkDirectory::OpenLog() const {
  auto log = WorkLog::Open(GetDescriptorPath(), GetLogName(state_.rebase_count));
  ZENITH_RETURN_IF_ERROR(AddContext(log.status(), Quote(path_)));
  return log;
}

Status WorkDirectory::SetBase(TransactionBase base, const WorkLog& log, bool is_persistent) {
  WorkState state = state_;
  state.base = std::move(base);
  ZENITH_RETURN_IF_ERROR(log.WriteSnapshot(GetLogName(++state.rebase_count)));
  if (is_persistent) return SaveState(std::move(state));
  state_ = std::move(state);  // The next rebase overwrites the snapshot.
  return OkStatus();
}

Status WorkDirectory::SyncContent() const {
  // Unlike an fsync of each file, this also reports the errors of inodes that have been evicted.
  if (syncfs(directory_.get()) == 0) return OkStatus();
  const Status error = PathError("write the work to the disk of", path_);
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<WorkLog> log, OpenLog());
  for (auto& [id, node] : log->nodes()) {
    if (!node.has_own_content) continue;
    node.is_incomplete = true;
    if (!log->SaveNode(node).ok()) {
      return FailedPreconditionError("{}; nothing was published, and the work is corrupt", error);
    }
  }
  return FailedPreconditionError(
      "{}; nothing was published, and each file of the work must be written again", error);
}

Status WorkDirectory::SetPublishIds(std::vector<std::string> publish_ids) {
  WorkState state = state_;
  state.publish_ids = std::move(publish_ids);
  return SaveState(std::move(state));
}

Status WorkDirectory::SaveState(WorkState state) {
  ByteWriter writer;
  writer.WriteBytes(kMagic);
  WriteTreePath(writer, state.base.path);
  writer.WriteVarint(state.base.revision);
  writer.WriteString(state.base.root_hash);
  writer.WriteVarint(state.base.writable_paths.size());
  for (const TreePath& path : state.base.writable_paths) WriteTreePath(writer, path);
  writer.WriteVarint(state.rebase_count);
  writer.WriteVarint(state.publish_ids.size());
  for (const std::string& publish_id : state.publish_ids) writer.WriteString(publish_id);
  writer.WriteVarint(state.began_in_format_1 ? 1 : 0);
  writer.WriteString(state.boot_id);
  ZENITH_RETURN_IF_ERROR(AddContext(
      WriteFileDurably(GetRealFileSystem(), GetDescriptorPath() + kStateFileName, writer.bytes()),
      Quote(path_)));
  state_ = std::move(state);
  return OkStatus();
}

Status WorkDirectory::Remove() const {
  // Without its state, a partly removed directory cannot be resumed.
  ZENITH_RETURN_IF_ERROR(GetRealFileSystem().RemoveFile(GetDescriptorPath() + kStateFileName));
  std::error_code error;
  std::filesystem::remove_all(path_, error);
  return error ? ErrnoError(error.value(), "cannot remove " + Quote(path_)) : OkStatus();
}

}  // namespace zenith
