#pragma once

#include <memory>
#include <string>

#include "base/file_system.h"
#include "base/first_error.h"
#include "base/thread_pool.h"
#include "publish/source.h"

namespace zenith {

// Unpacked bytes in a file of CreateSpoolFile, which a background thread writes. One thread calls
// WriteAt and then Flush; afterwards any thread may read. Bytes that were not written are zeros.
class Spool : public FileContent {
 public:
  Status WriteAt(uint64_t offset, std::string_view bytes);
  Status Flush();

  Status Read(uint64_t offset, std::span<char> buffer) const override;
  std::string GetPath() const override;

 private:
  Status SubmitBuffer();

  std::unique_ptr<File> file_;  // Null until the first bytes are submitted.
  std::string buffer_;
  uint64_t buffer_offset_ = 0;
  FirstError write_error_;
  ThreadPool writer_{"spool", /*max_threads=*/1, /*max_queued_tasks=*/8};
};

}  // namespace zenith
