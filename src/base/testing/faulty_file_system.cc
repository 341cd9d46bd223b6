#include "base/testing/faulty_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <random>

namespace zenith {

class FaultyFileSystem::FaultyFile final : public File {
 public:
  FaultyFile(FaultyFileSystem& owner, std::string path, std::unique_ptr<File> file)
      : owner_(owner), path_(std::move(path)), file_(std::move(file)) {}

  StatusOr<size_t> ReadAt(uint64_t offset, std::span<char> buffer) override {
    const MutexLock lock(owner_.mutex_);
    ZENITH_RETURN_IF_ERROR(owner_.InjectFault("read", path_));
    return file_->ReadAt(offset, buffer);
  }

  Status WriteAt(uint64_t offset, std::string_view data) override {
    const MutexLock lock(owner_.mutex_);
    const struct stat info = GetStat();
    if (!owner_.unsynced_contents_.contains(info.st_ino)) {
      const auto backup = owner_.CreateBackupLink(fmt::format("/proc/self/fd/{}", descriptor()));
      if (backup) owner_.unsynced_contents_[info.st_ino] = {*backup, *file_->GetSize()};
    }
    const Status fault = owner_.InjectFault("write", path_);
    // A failed write leaves a prefix behind, as on a full disk.
    const Status status =
        file_->WriteAt(offset, fault.ok() ? data : data.substr(0, data.size() / 2));
    return fault.ok() ? status : fault;
  }

  StatusOr<uint64_t> GetSize() override { return file_->GetSize(); }

  Status Sync() override {
    const MutexLock lock(owner_.mutex_);
    ZENITH_RETURN_IF_ERROR(owner_.InjectFault("sync", path_));
    owner_.unsynced_contents_.erase(GetStat().st_ino);
    return OkStatus();
  }

  int descriptor() const override { return file_->descriptor(); }

 private:
  struct stat GetStat() const {
    struct stat info {};
    ZENITH_CHECK(fstat(descriptor(), &info) == 0);
    return info;
  }

  FaultyFileSystem& owner_;
  const std::string path_;
  const std::unique_ptr<File> file_;
};

void FaultyFileSystem::SetFaultHook(FaultHook hook) {
  const MutexLock lock(mutex_);
  hook_ = std::move(hook);
}

void FaultyFileSystem::FailAfter(int64_t operation_count, Status error) {
  SetFaultHook([operation_count, error = std::move(error)](std::string_view,
                                                           const std::string& path) mutable {
    return operation_count-- > 0 ? OkStatus() : AddContext(error, path);
  });
}

void FaultyFileSystem::SetDiskSpace(DiskSpace space) {
  const MutexLock lock(mutex_);
  disk_space_ = space;
}

void FaultyFileSystem::SimulatePowerLoss(uint64_t seed) {
  const MutexLock lock(mutex_);
  std::mt19937_64 random(seed);
  const auto is_lost = [&] { return seed == 0 || random() % 2 == 0; };
  for (const auto& [inode, content] : std::exchange(unsynced_contents_, {})) {
    if (is_lost()) std::filesystem::resize_file(content.backup_path, content.durable_size);
  }
  for (const auto& [path, backup_path] : std::exchange(durable_names_, {})) {
    if (!is_lost()) continue;
    std::filesystem::remove(path);
    if (backup_path) std::filesystem::create_hard_link(*backup_path, path);
  }
  hook_ = nullptr;
}

StatusOr<std::unique_ptr<File>> FaultyFileSystem::OpenFile(const std::string& path, OpenMode mode,
                                                           mode_t permissions) {
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(InjectFault("open", path));
  if (mode != OpenMode::kRead) RecordDurableName(path);
  ZENITH_ASSIGN_OR_RETURN(auto file, real_.OpenFile(path, mode, permissions));
  return std::make_unique<FaultyFile>(*this, path, std::move(file));
}

StatusOr<FileInfo> FaultyFileSystem::GetFileInfo(const std::string& path) {
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(InjectFault("stat", path));
  return real_.GetFileInfo(path);
}

StatusOr<std::vector<std::string>> FaultyFileSystem::ListDirectory(const std::string& path) {
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(InjectFault("list", path));
  return real_.ListDirectory(path);
}

StatusOr<DiskSpace> FaultyFileSystem::GetDiskSpace(const std::string& path) {
  const MutexLock lock(mutex_);
  return disk_space_ ? *disk_space_ : real_.GetDiskSpace(path);
}

Status FaultyFileSystem::CreateDirectories(const std::string& path) {
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(InjectFault("mkdir", path));
  return real_.CreateDirectories(path);
}

Status FaultyFileSystem::RenameFile(const std::string& from, const std::string& to) {
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(InjectFault("rename", to));
  RecordDurableName(from);
  RecordDurableName(to);
  return real_.RenameFile(from, to);
}

Status FaultyFileSystem::RemoveFile(const std::string& path) {
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(InjectFault("remove", path));
  RecordDurableName(path);
  return real_.RemoveFile(path);
}

Status FaultyFileSystem::SyncDirectory(const std::string& path) {
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(InjectFault("sync", path));
  std::erase_if(durable_names_, [&](const auto& item) {
    std::error_code ignored;
    return std::filesystem::equivalent(GetParentPath(item.first), path, ignored);
  });
  return OkStatus();
}

Status FaultyFileSystem::SyncFileSystem(const std::string& path) {
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(InjectFault("sync", path));
  durable_names_.clear();
  unsynced_contents_.clear();
  return OkStatus();
}

Status FaultyFileSystem::InjectFault(std::string_view operation, const std::string& path) {
  return hook_ ? hook_(operation, path) : OkStatus();
}

std::optional<std::string> FaultyFileSystem::CreateBackupLink(const std::string& path) {
  const std::string backup_path = backup_directory_.GetPath(std::to_string(backup_count_++));
  if (linkat(AT_FDCWD, path.c_str(), AT_FDCWD, backup_path.c_str(), AT_SYMLINK_FOLLOW) != 0) {
    return std::nullopt;
  }
  return backup_path;
}

void FaultyFileSystem::RecordDurableName(const std::string& path) {
  if (!durable_names_.contains(path)) durable_names_[path] = CreateBackupLink(path);
}

}  // namespace zenith
