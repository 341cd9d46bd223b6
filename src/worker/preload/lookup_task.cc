#include "worker/preload/lookup_task.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "worker/inode/tree_view.h"
#include "worker/preload/probed_file.h"

namespace zenith {
namespace {

enum RecordType : uint64_t {
  kDirectory,
  kLookup,
  kListedLookup,
  kReadLink,
  kReadAhead,
  kSequentialRead,
  kWatch,
  kProbedFile,
  kProbedPages
};

// The most that one POSIX_FADV_WILLNEED reads with the kernel's default settings.
constexpr uint64_t kMaxAdviceBytes = 128 * kKiB;

// A switch may have replaced any directory of `path` by a link, which could lead out of the mount.
FileDescriptor OpenBeneath(const FileDescriptor& directory, const char* path, uint64_t flags) {
  open_how options = {.flags = flags,
                      .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV};
  return FileDescriptor(
      static_cast<int>(syscall(SYS_openat2, directory.get(), path, &options, sizeof(options))));
}

void LookUpName(const FileDescriptor& directory, const char* name) {
  struct statx attributes = {};
  statx(directory.get(), name, AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, 0, &attributes);
}

// Returns the number of entries, without "." and "..".
uint64_t ListDirectory(const FileDescriptor& directory, uint64_t entry_count) {
  constexpr uint64_t kDotEntryCount = 2;
  constexpr uint64_t kBytesPerEntry = 200;  // In a READDIRPLUS reply, with a name of 48 bytes.
  alignas(dirent64) std::array<char, 32 * kKiB> buffer;
  const uint64_t end_count = entry_count + kDotEntryCount;
  uint64_t listed_count = 0;
  while (listed_count < end_count) {
    // Since Linux 6.16, each request allocates and clears a reply buffer of this size.
    const size_t capacity =
        std::clamp<uint64_t>((end_count - listed_count) * kBytesPerEntry, 4 * kKiB, buffer.size());
    const ssize_t size = syscall(SYS_getdents64, directory.get(), buffer.data(), capacity);
    const dirent64* last = nullptr;
    for (ssize_t offset = 0; offset < size; offset += last->d_reclen, ++listed_count) {
      last = reinterpret_cast<const dirent64*>(buffer.data() + offset);
    }
    if (last == nullptr) break;
    // The kernel continues with READDIRPLUS only if an entry of the last reply was used. A last
    // request usually only finds the end.
    if (listed_count + 1 < end_count) LookUpName(directory, last->d_name);
  }
  return listed_count - std::min(listed_count, kDotEntryCount);
}

void StartReadAhead(const FileDescriptor& file, uint64_t offset, uint64_t length) {
  for (uint64_t size = 0; size < length; size += kMaxAdviceBytes) {
    posix_fadvise(file.get(), static_cast<off_t>(offset + size),
                  static_cast<off_t>(std::min(kMaxAdviceBytes, length - size)),
                  POSIX_FADV_WILLNEED);
  }
}

void ReadSequentially(const FileDescriptor& file) {
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  std::array<char, 32 * kKiB> buffer;
  while (read(file.get(), buffer.data(), buffer.size()) > 0) {
  }
}

// Uses a mapping, because inotify would report a read(2) as a job's.
void WaitForPage(const FileDescriptor& file, uint64_t offset) {
  void* page = mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file.get(), static_cast<off_t>(offset));
  if (page == MAP_FAILED) return;
  madvise(page, 1, MADV_RANDOM);  // Otherwise the fault could start the kernel's read-ahead.
  madvise(page, 1, MADV_POPULATE_READ);
  munmap(page, 1);
}

// Returns the watch ID, or the negated errno.
int AddDirectoryWatch(const FileDescriptor& inotify, const FileDescriptor& directory,
                      uint32_t event_mask) {
  if (!directory.is_valid()) return -EBADF;
  const std::string path = fmt::format("/proc/self/fd/{}", directory.get());
  const int watch_id = inotify_add_watch(inotify.get(), path.c_str(), event_mask | IN_MASK_ADD);
  return watch_id >= 0 ? watch_id : -errno;
}

}  // namespace

LookupTaskEncoder::LookupTaskEncoder(const MountedTree& tree) {
  writer_.WriteBytes(
      tree.is_live ? "." : fmt::format("{}/{}", kRevisionsDirectoryPath, tree.revision.number));
  writer_.WriteVarint(0);
}

void LookupTaskEncoder::AddDirectory(std::string_view path, uint64_t listed_entry_count) {
  AddRecord(kDirectory, path.empty() ? "." : path, 0, listed_entry_count);
}

void LookupTaskEncoder::AddWatch(uint32_t event_mask) { AddRecord(kWatch, "", event_mask, 0); }

void LookupTaskEncoder::AddLookup(std::string_view name) { AddRecord(kLookup, name, 0, 0); }

void LookupTaskEncoder::AddListedLookup(std::string_view name) {
  AddRecord(kListedLookup, name, 0, 0);
}

void LookupTaskEncoder::AddReadLink(std::string_view name) { AddRecord(kReadLink, name, 0, 0); }

void LookupTaskEncoder::AddReadAhead(std::string_view name, uint64_t offset, uint64_t length) {
  AddRecord(kReadAhead, name, offset, length);
}

void LookupTaskEncoder::AddSequentialRead(std::string_view name) {
  AddRecord(kSequentialRead, name, 0, 0);
}

void LookupTaskEncoder::AddProbedFile(std::string_view name) { AddRecord(kProbedFile, name, 0, 0); }

void LookupTaskEncoder::AddProbedPages(uint64_t first_page_index, uint64_t page_count) {
  AddRecord(kProbedPages, "", first_page_index, page_count);
}

void LookupTaskEncoder::AddRecord(uint64_t type, std::string_view name, uint64_t offset,
                                  uint64_t length) {
  // Absent names come from untrusted traces.
  const std::string_view forbidden("\0/", type == kDirectory ? 1 : 2);
  if (name == ".." || name.find_first_of(forbidden) != std::string_view::npos) name = "";
  for (const uint64_t field : {type, offset, length}) writer_.WriteVarint(field);
  writer_.WriteBytes(name);
  writer_.WriteVarint(0);
  ++record_count_;
}

std::span<PageState> GetPageStates(PreloadSlot& slot) {
  return {reinterpret_cast<PageState*>(slot.data.data() + slot.size), slot.data.size() - slot.size};
}

void RunLookupTask(PreloadSlot& slot, const FileDescriptor& mount, const FileDescriptor& inotify,
                   const FileDescriptor& page_map,
                   const std::atomic<uint64_t>& listed_inode_count) {
  ByteReader reader(slot.GetBytes());
  size_t watch_count = 0;
  const FileDescriptor tree = OpenBeneath(mount, reader.ReadNulTerminated().data(), O_PATH);
  FileDescriptor directory;
  bool has_listed_inodes = false;  // A listing from the kernel's cache creates none.
  FileDescriptor last_file;
  uint64_t last_offset = 0;
  std::optional<ProbedFile> probed_file;
  std::span<PageState> page_states = GetPageStates(slot);
  while (tree.is_valid() && reader.remaining_size() > 0) {
    const uint64_t type = reader.ReadVarint();
    const uint64_t offset = reader.ReadVarint();
    const uint64_t length = reader.ReadVarint();
    const char* name = reader.ReadNulTerminated().data();
    if (type == kDirectory) {
      directory = OpenBeneath(tree, name, O_DIRECTORY | (length > 0 ? O_RDONLY : O_PATH));
      const uint64_t first_count = listed_inode_count;
      const uint64_t entry_count = length > 0 ? ListDirectory(directory, length) : 0;
      has_listed_inodes = entry_count > 0 && listed_inode_count - first_count >= entry_count;
    } else if (type == kWatch) {
      slot.watch_ids.at(watch_count++) = AddDirectoryWatch(inotify, directory, offset);
    } else if (type == kLookup || type == kListedLookup) {
      if (type == kLookup || !has_listed_inodes) LookUpName(directory, name);
    } else if (char first_byte = 0; type == kReadLink) {
      std::ignore = readlinkat(directory.get(), name, &first_byte, 1);
    } else if (type == kProbedFile) {
      probed_file.emplace(OpenBeneath(directory, name, O_RDONLY | kProbeOpenFlag));
    } else if (type == kProbedPages) {
      if (probed_file) probed_file->ReadPageStates(page_map, offset, page_states.first(length));
      page_states = page_states.subspan(length);
    } else if (type == kSequentialRead) {
      ReadSequentially(OpenBeneath(directory, name, O_RDONLY));
    } else {
      last_file = OpenBeneath(directory, name, O_RDONLY);
      last_offset = offset;
      StartReadAhead(last_file, offset, length);
    }
  }
  // A job's request queues behind the pending reads, so their number must stay small.
  if (last_file.is_valid()) WaitForPage(last_file, last_offset);
}

}  // namespace zenith
