// File I/O behind an interface, so that tests can inject faults and power loss
// (base/testing/faulty_file_system.h). Every method is thread-safe, and every error names the path.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <cerrno>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/status.h"

namespace zenith {

class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is less than buffer.size() only at end of file.
  virtual StatusOr<size_t> ReadAt(uint64_t offset, std::span<char> buffer) = 0;
  // Writes all of `data`, or fails.
  virtual Status WriteAt(uint64_t offset, std::string_view data) = 0;
  virtual StatusOr<uint64_t> GetSize() = 0;
  // Makes the content durable. The name also needs FileSystem::SyncDirectory.
  virtual Status Sync() = 0;
  // For sendfile, mmap and other calls that change nothing. Owned by this object.
  virtual int descriptor() const = 0;
};

enum class OpenMode {
  kRead,       // An existing file, read-only.
  kReadWrite,  // Created if absent, content kept.
  kCreateNew,  // Read-write; kAlreadyExists if present.
  kTruncate,   // Read-write; created or emptied.
};

struct FileInfo {
  uint64_t size = 0;
  int64_t mtime_ns = 0;
  bool is_directory = false;
};

FileInfo MakeFileInfo(const struct stat& attributes);

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // open(2) with O_CLOEXEC. The default OpenFile and Sync methods, and LockFile, go through it.
  virtual StatusOr<FileDescriptor> OpenDescriptor(const std::string& path, int flags,
                                                  mode_t permissions);

  StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) {
    return OpenFile(path, mode, 0644);
  }
  // `permissions` applies to a file that the call creates.
  virtual StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode,
                                                   mode_t permissions);
  virtual StatusOr<FileInfo> GetFileInfo(const std::string& path) = 0;
  // Returns the names other than "." and "..", in no particular order.
  virtual StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) = 0;
  virtual StatusOr<DiskSpace> GetDiskSpace(const std::string& path) = 0;

  // Creates `path` and its missing parents. An existing directory is no error.
  virtual Status CreateDirectories(const std::string& path) = 0;
  // Atomically replaces the file `to`.
  virtual Status RenameFile(const std::string& from, const std::string& to) = 0;
  virtual Status RemoveFile(const std::string& path) = 0;

  // Makes the creations, renames and removals in the directory `path` durable.
  virtual Status SyncDirectory(const std::string& path);
  // Makes everything on the file system that holds `path` durable (syncfs).
  virtual Status SyncFileSystem(const std::string& path);
};

FileSystem& GetRealFileSystem();

// Returns the whole file, which may be a pipe. A file over `max_bytes` is kResourceExhausted.
StatusOr<std::string> ReadFile(FileSystem& file_system, const std::string& path,
                               uint64_t max_bytes);

// Replaces `path` atomically and durably, through `path`.tmp. One writer per path at a time.
Status WriteFileDurably(FileSystem& file_system, const std::string& path, std::string_view content);

enum class LockMode { kExclusive, kShared };

// Takes a flock on `path`, creating it. The lock lasts as long as the descriptor.
// Returns kFailedPrecondition if another process holds it.
StatusOr<FileDescriptor> LockFile(const std::string& path,
                                  FileSystem& file_system = GetRealFileSystem(),
                                  LockMode mode = LockMode::kExclusive);
// As LockFile, but waits up to `timeout` for another process to release the lock.
StatusOr<FileDescriptor> WaitForFileLock(const std::string& path, Duration timeout,
                                         FileSystem& file_system = GetRealFileSystem(),
                                         LockMode mode = LockMode::kExclusive);

// Returns "cannot `operation` `path`: strerror(error_number)".
Status PathError(std::string_view operation, const std::string& path, int error_number = errno);

// Returns the directory that holds `path`; "." for a bare name.
std::string GetParentPath(const std::string& path);

}  // namespace zenith
