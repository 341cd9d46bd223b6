#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/file_system.h"
#include "base/mutex.h"
#include "base/testing/temporary_directory.h"

namespace zenith {

// Runs on the real file system, but can fail any operation and can discard whatever was not
// synced. Use it on paths inside a TemporaryDirectory. Unsynced content is modelled as appends,
// and new directories as durable at once. Thread-safe.
class FaultyFileSystem : public FileSystem {
 public:
  // Called before each operation ("open", "read", "write", "sync", "stat", "list", "mkdir",
  // "rename", "remove"), one call at a time. An error that it returns is the operation's result.
  using FaultHook = std::function<Status(std::string_view operation, const std::string& path)>;

  void SetFaultHook(FaultHook hook);
  // Lets `operation_count` more operations succeed, and fails all later ones with `error`.
  void FailAfter(int64_t operation_count, Status error);
  // Overrides the result of GetDiskSpace.
  void SetDiskSpace(DiskSpace space);

  // Truncates unsynced content, reverts unsynced names and removes the fault hook. With seed 0
  // everything unsynced is lost; with another seed, a random subset. Close all files first.
  void SimulatePowerLoss(uint64_t seed = 0);

  using FileSystem::OpenFile;
  StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode,
                                           mode_t permissions) override;
  StatusOr<FileInfo> GetFileInfo(const std::string& path) override;
  StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override;
  StatusOr<DiskSpace> GetDiskSpace(const std::string& path) override;
  Status CreateDirectories(const std::string& path) override;
  Status RenameFile(const std::string& from, const std::string& to) override;
  Status RemoveFile(const std::string& path) override;
  Status SyncDirectory(const std::string& path) override;
  Status SyncFileSystem(const std::string& path) override;

 private:
  class FaultyFile;
  struct UnsyncedContent {
    std::string backup_path;
    uint64_t durable_size = 0;
  };

  Status InjectFault(std::string_view operation, const std::string& path)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns a new hard link to `path`, or nullopt if it is absent.
  std::optional<std::string> CreateBackupLink(const std::string& path)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordDurableName(const std::string& path) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  FileSystem& real_ = GetRealFileSystem();
  const TemporaryDirectory backup_directory_;

  Mutex mutex_;
  FaultHook hook_ ABSL_GUARDED_BY(mutex_);
  std::optional<DiskSpace> disk_space_ ABSL_GUARDED_BY(mutex_);
  uint64_t backup_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // For each path changed since its directory was synced, a link to the file that it named then.
  std::map<std::string, std::optional<std::string>> durable_names_ ABSL_GUARDED_BY(mutex_);
  std::map<ino_t, UnsyncedContent> unsynced_contents_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
