// Fills the kernel's caches of names, listings and symlinks by using the mount as a job would.
#pragma once

#include <string>
#include <string_view>

#include "base/byte_stream.h"
#include "base/file_descriptor.h"
#include "worker/prefetch/preload_target.h"
#include "worker/preload/preload_slot.h"
#include "worker/revision/revision.h"

namespace zenith {

// Not thread-safe.
class LookupTaskEncoder {
 public:
  explicit LookupTaskEncoder(const MountedTree& tree);

  // Enters the directory at `path`, and lists at least its first `listed_entry_count` entries.
  void AddDirectory(std::string_view path, uint64_t listed_entry_count);
  // Adds an inotify watch for that directory.
  void AddWatch(uint32_t event_mask);
  // These concern a name in that directory.
  void AddLookup(std::string_view name);
  // Like AddLookup, for a present name. It is skipped if the listing has created its inode.
  void AddListedLookup(std::string_view name);
  void AddReadLink(std::string_view name);
  // Makes the kernel read a range of a file with READ requests.
  void AddReadAhead(std::string_view name, uint64_t offset, uint64_t length);
  // Reads a file anew, until its end or an error.
  void AddSequentialRead(std::string_view name);
  // Opens a file for AddProbedPages.
  void AddProbedFile(std::string_view name);
  // Sets the next `page_count` elements of GetPageStates, unless that fails.
  void AddProbedPages(uint64_t first_page_index, uint64_t page_count);

  size_t record_count() const { return record_count_; }
  std::string TakeBytes() { return writer_.TakeBytes(); }

 private:
  void AddRecord(uint64_t type, std::string_view name, uint64_t offset, uint64_t length);

  ByteWriter writer_;
  size_t record_count_ = 0;
};

// Returns the space for the result of the task in `slot`, which follows the task.
std::span<PageState> GetPageStates(PreloadSlot& slot);

// Runs an encoded task beneath the root `mount`. Errors are ignored: the job then makes the request
// itself. See PreloadProcess::CountListedInodes for `listed_inode_count`, and ProbedFile for
// `page_map`.
void RunLookupTask(PreloadSlot& slot, const FileDescriptor& mount, const FileDescriptor& inotify,
                   const FileDescriptor& page_map, const std::atomic<uint64_t>& listed_inode_count);

}  // namespace zenith
