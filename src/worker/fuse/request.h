#pragma once

#include <fcntl.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <span>
#include <string_view>

namespace zenith {

// One message read from /dev/fuse. Refers to the bytes and does not own them.
class Request {
 public:
  // `bytes` holds at least a fuse_in_header.
  explicit Request(std::span<const char> bytes) : bytes_(bytes) {
    std::memcpy(&header_, bytes.data(), sizeof(header_));
  }

  const fuse_in_header& header() const { return header_; }
  std::span<const char> bytes() const { return bytes_; }

  // Returns the structure at `offset` after the header. Fields that an older
  // kernel does not send are zero.
  template <typename Argument>
  Argument GetArgument(size_t offset = 0) const {
    Argument argument{};
    const std::span<const char> rest =
        bytes_.subspan(std::min(bytes_.size(), sizeof(header_) + offset));
    std::memcpy(&argument, rest.data(), std::min(rest.size(), sizeof(argument)));
    return argument;
  }

  // Returns the NUL-terminated name that follows the header.
  std::string_view GetName(size_t offset = 0) const {
    const std::span<const char> rest =
        bytes_.subspan(std::min(sizeof(header_) + offset, bytes_.size()));
    return {rest.data(), strnlen(rest.data(), rest.size())};
  }

 private:
  std::span<const char> bytes_;
  fuse_in_header header_;
};

// `zenith prefetch` opens files with these. O_APPEND means nothing to a reader, and so tells its
// reads from the direct I/O of a job.
inline constexpr int kCacheWarmingOpenFlags = O_DIRECT | O_APPEND;

// True if no program waits for the outcome of `read` itself, unless the kernel caches FUSE files in
// units of several pages. A READ of one page may be read-ahead too.
inline bool IsReadAhead(const fuse_read_in& read) {
  // Only direct I/O names a lock owner.
  return read.size > static_cast<uint32_t>(getpagesize()) && (read.flags & O_DIRECT) == 0 &&
         (read.read_flags & FUSE_READ_LOCKOWNER) == 0;
}

// Returns the object representation of a protocol structure.
template <typename Structure>
std::string_view GetStructureBytes(const Structure& structure) {
  return {reinterpret_cast<const char*>(&structure), sizeof(structure)};
}

}  // namespace zenith
