#include "worker/fuse/request_recorder.h"

namespace zenith {
namespace {

// True if the sender always waits for the reply.
bool IsSynchronous(uint32_t opcode) {
  return opcode == FUSE_LOOKUP || opcode == FUSE_GETATTR || opcode == FUSE_READLINK ||
         opcode == FUSE_GETXATTR || opcode == FUSE_LISTXATTR || opcode == FUSE_READDIR ||
         opcode == FUSE_READDIRPLUS;
}

}  // namespace

void RequestRecorder::AddRequest(const fuse_in_header& header) {
  // ID 0 stands for every thread outside the PID namespace. FORGET and INTERRUPT, which overtake
  // the queue, have it too.
  const bool has_sender = header.pid != 0;
  const MutexLock lock(mutex_);
  const auto [found, is_new] =
      headers_.try_emplace({header.pid, header.opcode, header.nodeid}, header);
  if (header.unique < found->second.unique) found->second = header;
  if (!has_instant_ || !has_sender) return;
  if (IsSynchronous(header.opcode) ? !synchronous_sender_ids_.insert(header.pid).second
                                   : !other_sender_ids_.insert(header.pid).second &&
                                         ++other_repetition_count_ > max_background_count_) {
    has_passed_instant_ = true;
  }
}

void RequestRecorder::MarkInstant() {
  const MutexLock lock(mutex_);
  has_instant_ = true;
}

std::vector<fuse_in_header> RequestRecorder::ListRequests() const {
  const MutexLock lock(mutex_);
  std::vector<fuse_in_header> headers;
  headers.reserve(headers_.size());
  for (const auto& [key, header] : headers_) headers.push_back(header);
  return headers;
}

}  // namespace zenith
