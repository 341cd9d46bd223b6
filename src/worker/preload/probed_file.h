// Finds the cached pages of a file that other processes have mapped.
#pragma once

#include <fcntl.h>

#include <cstdint>
#include <span>

#include "base/file_descriptor.h"
#include "worker/prefetch/preload_target.h"

namespace zenith {

// It has no effect on a regular file, but tells the daemon that a READ belongs to a probe.
inline constexpr int kProbeOpenFlag = O_NONBLOCK;

// Maps pages of a file. For each of them, /proc/self/pagemap tells an unprivileged process whether
// that is the page's only mapping. Not thread-safe.
class ProbedFile {
 public:
  // `file` has kProbeOpenFlag, or is invalid.
  explicit ProbedFile(FileDescriptor file) : file_(std::move(file)) {}
  ProbedFile(const ProbedFile&) = delete;
  ProbedFile& operator=(const ProbedFile&) = delete;
  ~ProbedFile() { UnmapWindow(); }

  // Sets `states`, which are those of the pages from `first_page_index` on. Sets none after a
  // failure, as when one of the pages is not cached. `page_map` is /proc/self/pagemap. Calls in
  // ascending order of `first_page_index` share their mappings.
  void ReadPageStates(const FileDescriptor& page_map, uint64_t first_page_index,
                      std::span<PageState> states);

 private:
  // Returns the address of this range of the file, or null.
  char* MapRange(uint64_t offset, uint64_t length);
  void UnmapWindow();

  const FileDescriptor file_;
  std::span<char> window_;
  uint64_t window_offset_ = 0;
};

}  // namespace zenith
