#include "base/file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

#include "base/text.h"

namespace zenith {
namespace {

class RealFile final : public File {
 public:
  RealFile(std::string path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  StatusOr<size_t> ReadAt(uint64_t offset, std::span<char> buffer) override {
    size_t total = 0;
    while (total < buffer.size()) {
      const std::span<char> rest = buffer.subspan(total);
      ssize_t count = pread(descriptor(), rest.data(), rest.size(), offset + total);
      if (count < 0 && errno == ESPIPE) count = read(descriptor(), rest.data(), rest.size());
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return PathError("read", path_);
      if (count == 0) break;
      total += count;
    }
    return total;
  }

  Status WriteAt(uint64_t offset, std::string_view data) override {
    while (!data.empty()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(pwrite(descriptor(), data.data(), data.size(), offset));
      if (count < 0) return PathError("write", path_);
      data.remove_prefix(count);
      offset += count;
    }
    return OkStatus();
  }

  StatusOr<uint64_t> GetSize() override {
    struct stat info {};
    if (fstat(descriptor(), &info) != 0) return PathError("stat", path_);
    return info.st_size;
  }

  Status Sync() override {
    return fdatasync(descriptor()) == 0 ? OkStatus() : PathError("sync", path_);
  }

  int descriptor() const override { return descriptor_.get(); }

 private:
  const std::string path_;
  const FileDescriptor descriptor_;
};

class RealFileSystem final : public FileSystem {
 public:
  StatusOr<FileInfo> GetFileInfo(const std::string& path) override {
    struct stat info {};
    if (stat(path.c_str(), &info) != 0) return PathError("stat", path);
    return MakeFileInfo(info);
  }

  StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator iterator(path, error), end; !error && iterator != end;
         iterator.increment(error)) {
      names.push_back(iterator->path().filename());
    }
    if (error) return PathError("list", path, error.value());
    return names;
  }

  StatusOr<DiskSpace> GetDiskSpace(const std::string& path) override {
    struct statvfs info {};
    if (statvfs(path.c_str(), &info) != 0) return PathError("measure free space of", path);
    return DiskSpace{info.f_blocks * info.f_frsize, info.f_bavail * info.f_frsize};
  }

  Status CreateDirectories(const std::string& path) override {
    std::error_code error;
    std::filesystem::create_directories(path, error);
    return error ? PathError("create directory", path, error.value()) : OkStatus();
  }

  Status RenameFile(const std::string& from, const std::string& to) override {
    if (rename(from.c_str(), to.c_str()) == 0) return OkStatus();
    const int error_number = errno;
    return PathError(fmt::format("rename {} to", Quote(from)), to, error_number);
  }

  Status RemoveFile(const std::string& path) override {
    return unlink(path.c_str()) == 0 ? OkStatus() : PathError("remove", path);
  }
};

}  // namespace

Status PathError(std::string_view operation, const std::string& path, int error_number) {
  return ErrnoError(error_number, fmt::format("cannot {} {}", operation, Quote(path)));
}

StatusOr<FileDescriptor> FileSystem::OpenDescriptor(const std::string& path, int flags,
                                                    mode_t permissions) {
  FileDescriptor descriptor(TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, permissions)));
  if (!descriptor.is_valid()) return PathError("open", path);
  return descriptor;
}

FileInfo MakeFileInfo(const struct stat& attributes) {
  return FileInfo{
      .size = static_cast<uint64_t>(attributes.st_size),
      .mtime_ns = attributes.st_mtim.tv_sec * 1'000'000'000 + attributes.st_mtim.tv_nsec,
      .is_directory = S_ISDIR(attributes.st_mode)};
}

StatusOr<std::unique_ptr<File>> FileSystem::OpenFile(const std::string& path, OpenMode mode,
                                                     mode_t permissions) {
  int flags = mode == OpenMode::kRead ? O_RDONLY : O_RDWR | O_CREAT;
  if (mode == OpenMode::kCreateNew) flags |= O_EXCL;
  if (mode == OpenMode::kTruncate) flags |= O_TRUNC;
  ZENITH_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenDescriptor(path, flags, permissions));
  return std::make_unique<RealFile>(path, std::move(descriptor));
}

Status FileSystem::SyncDirectory(const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(const auto directory, OpenDescriptor(path, O_RDONLY | O_DIRECTORY, 0));
  return fsync(directory.get()) == 0 ? OkStatus() : PathError("sync", path);
}

Status FileSystem::SyncFileSystem(const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(const auto descriptor, OpenDescriptor(path, O_RDONLY, 0));
  return syncfs(descriptor.get()) == 0 ? OkStatus() : PathError("sync the file system of", path);
}

FileSystem& GetRealFileSystem() {
  static auto* const file_system = new RealFileSystem;
  return *file_system;
}

StatusOr<std::string> ReadFile(FileSystem& file_system, const std::string& path,
                               uint64_t max_bytes) {
  ZENITH_ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kRead));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  std::string content;
  // Pipes and files under /proc report a size of 0, so the loop ends only at end of file.
  for (uint64_t capacity = size + 1; size <= max_bytes && content.size() <= max_bytes;
       capacity = 2 * capacity + 4096) {
    const size_t offset = content.size();
    content.resize(capacity);
    ZENITH_ASSIGN_OR_RETURN(const size_t count,
                            file->ReadAt(offset, std::span(content).subspan(offset)));
    content.resize(offset + count);
    if (content.size() < capacity && content.size() <= max_bytes) return content;
  }
  return ResourceExhaustedError("{} is larger than the limit of {} bytes", Quote(path), max_bytes);
}

Status WriteFileDurably(FileSystem& file_system, const std::string& path,
                        std::string_view content) {
  const std::string temporary_path = path + ".tmp";
  ZENITH_ASSIGN_OR_RETURN(const auto file,
                          file_system.OpenFile(temporary_path, OpenMode::kTruncate));
  Status status = file->WriteAt(0, content);
  if (status.ok()) status = file->Sync();
  if (status.ok()) status = file_system.RenameFile(temporary_path, path);
  if (status.ok()) return file_system.SyncDirectory(GetParentPath(path));
  file_system.RemoveFile(temporary_path).IgnoreError();
  return status;
}

StatusOr<FileDescriptor> LockFile(const std::string& path, FileSystem& file_system, LockMode mode) {
  ZENITH_ASSIGN_OR_RETURN(FileDescriptor descriptor,
                          file_system.OpenDescriptor(path, O_RDWR | O_CREAT, 0600));
  const int operation = mode == LockMode::kShared ? LOCK_SH : LOCK_EX;
  if (flock(descriptor.get(), operation | LOCK_NB) == 0) return descriptor;
  if (errno != EWOULDBLOCK) return PathError("lock", path);
  return FailedPreconditionError("{} is locked by another process", Quote(path));
}

StatusOr<FileDescriptor> WaitForFileLock(const std::string& path, Duration timeout,
                                         FileSystem& file_system, LockMode mode) {
  StatusOr<FileDescriptor> lock;
  const auto try_lock = [&] {
    lock = LockFile(path, file_system, mode);
    return !absl::IsFailedPrecondition(lock.status());
  };
  PollUntil(try_lock, timeout);
  return lock;
}

std::string GetParentPath(const std::string& path) {
  const std::filesystem::path parent = std::filesystem::path(path).parent_path();
  return parent.empty() ? "." : parent.string();
}

}  // namespace zenith
