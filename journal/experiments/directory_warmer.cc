// The prototype that journal/fuse-requests.md measures under "Filling the page cache ahead of the
// job". It is not built. To repeat the measurement, copy it to src/fuse and call WarmDirectoryOf
// from ReadFileContent for reads at offset 0.
#include <dirent.h>
#include <fcntl.h>

#include <mutex>
#include <set>
#include <string>

#include "base/file_descriptor.h"
#include "base/file_system.h"
#include "base/text.h"
#include "base/thread_pool.h"

namespace zenith {

// Starts the kernel's read-ahead of the first MiB of each file beside the absolute path
// `file_path`.
void WarmDirectoryOf(const std::string& file_path) {
  static ThreadPool& pool = *new ThreadPool("warmer", 1);
  static std::mutex mutex;
  static std::set<std::string> warmed_paths;
  const std::string path = GetParentPath(file_path);
  if (const std::lock_guard lock(mutex); !warmed_paths.insert(path).second) return;
  pool.Submit([path] {
    DIR* directory = opendir(path.c_str());
    if (directory == nullptr) return;
    while (const dirent* entry = readdir(directory)) {  // NOLINT(concurrency-mt-unsafe)
      if (entry->d_type != DT_REG) continue;
      const FileDescriptor file(openat(dirfd(directory), entry->d_name, O_RDONLY));
      for (uint64_t offset = 0; offset < kMiB; offset += 128 * kKiB) {
        posix_fadvise(file.get(), static_cast<off_t>(offset), 128 * kKiB, POSIX_FADV_WILLNEED);
      }
    }
    closedir(directory);
  });
}

}  // namespace zenith
