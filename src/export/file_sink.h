// Where an export puts files: a directory tree, or a SquashFS image.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <memory>
#include <string>

#include "export/exported_attributes.h"
#include "format/entry.h"
#include "format/path.h"

namespace zenith {

// Paths are relative to the root, which is "". No set-user-ID or set-group-ID bit of a file is
// kept, as a mount honours none.
class FileSink {
 public:
  // Takes the content of one file, in order.
  class Writer {
   public:
    virtual ~Writer() = default;
    virtual Status Write(std::string_view bytes) = 0;
    virtual Status Close() = 0;
  };

  virtual ~FileSink() = default;

  // How many threads may call OpenFile and TryReuseFile at once.
  virtual int GetMaxThreadCount() const = 0;

  // Adds a symlink, or a directory before anything in it.
  virtual Status AddEntry(const std::string& path, const Entry& entry) = 0;
  // Returns true if it has added the file without needing its content. Otherwise OpenFile follows.
  virtual bool TryReuseFile(const std::string& /*path*/, const Entry& /*file*/) { return false; }
  // `path` and `file` must outlive the result.
  virtual StatusOr<std::unique_ptr<Writer>> OpenFile(const std::string& path,
                                                     const Entry& file) = 0;
  // Call once the file or symlink `first_path` is complete.
  virtual Status AddHardLink(const std::string& path, const std::string& first_path) = 0;
  // Completes the output. An image is then durable, and was read back and compared. The caller
  // syncs the file system of a tree.
  virtual Status Finish() = 0;
};

inline uint32_t GetExportedMode(const Entry& entry) {
  return entry.is_file() ? entry.mode & 01777 : entry.mode;
}

// SquashFS stores the seconds from 1970 to 2106.
inline uint32_t GetImageTime(const Entry& entry) {
  return static_cast<uint32_t>(std::clamp<int64_t>(entry.mtime.seconds, 0, UINT32_MAX));
}

inline bool IsAllZeros(std::string_view bytes) {
  return bytes.starts_with('\0') && bytes.substr(1) == bytes.substr(0, bytes.size() - 1);
}

inline std::string GetRevisionFilePath() { return std::string(kReservedRootName) + "/revision"; }

// Compares all but the owners. `attributes` are those of `path`. The content is hashed, because
// anybody may have changed an exported tree.
bool IsSameFile(const std::string& path, const struct stat& attributes, const Entry& entry,
                const ExportedAttributes& exported_attributes);

// Creates the directory `path`. Unless `link_directory` is empty, a file that is the same there is
// hard-linked. Only root keeps the owners. The root directory keeps its owner's write permission.
std::unique_ptr<FileSink> MakeTreeSink(std::string path, std::string link_directory);

// Creates the file `path`. Equal calls of the sink give equal bytes.
StatusOr<std::unique_ptr<FileSink>> CreateSquashfsSink(const std::string& path, bool uses_zstd);

}  // namespace zenith
