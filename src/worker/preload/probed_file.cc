#include "worker/preload/probed_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace zenith {
namespace {

// Of an entry of /proc/self/pagemap.
constexpr uint64_t kPresentBit = uint64_t{1} << 63;
constexpr uint64_t kExclusiveBit = uint64_t{1} << 56;
// Mapped pages count towards the process's address space and resident size.
constexpr uint64_t kWindowBytes = 8 * kMiB;

}  // namespace

void ProbedFile::UnmapWindow() {
  if (!window_.empty()) munmap(window_.data(), window_.size());
  window_ = {};
}

char* ProbedFile::MapRange(uint64_t offset, uint64_t length) {
  if (offset < window_offset_ || offset + length > window_offset_ + window_.size()) {
    UnmapWindow();
    const size_t size = std::max(length, kWindowBytes);
    void* address =
        mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file_.get(), static_cast<off_t>(offset));
    if (address == MAP_FAILED) return nullptr;
    window_ = {static_cast<char*>(address), size};
    window_offset_ = offset;
    madvise(address, size, MADV_RANDOM);  // Otherwise a fault could start the kernel's read-ahead.
  }
  return window_.data() + (offset - window_offset_);
}

void ProbedFile::ReadPageStates(const FileDescriptor& page_map, uint64_t first_page_index,
                                std::span<PageState> states) {
  const uint64_t page_bytes = getpagesize();
  const uint64_t length = states.size() * page_bytes;
  char* const address = MapRange(first_page_index * page_bytes, length);
  if (address == nullptr || madvise(address, length, MADV_POPULATE_READ) != 0) return;
  std::vector<uint64_t> entries(states.size());
  const size_t size = entries.size() * sizeof(uint64_t);
  const auto offset =
      static_cast<off_t>(reinterpret_cast<uintptr_t>(address) / page_bytes * sizeof(uint64_t));
  if (std::cmp_not_equal(pread(page_map.get(), entries.data(), size, offset), size)) return;
  std::ranges::transform(entries, states.begin(), [](uint64_t entry) {
    if ((entry & kPresentBit) == 0) return PageState::kUnknown;
    return (entry & kExclusiveBit) != 0 ? PageState::kUnmapped : PageState::kMapped;
  });
}

}  // namespace zenith
