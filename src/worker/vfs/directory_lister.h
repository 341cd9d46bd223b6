#pragma once

#include <atomic>

#include "worker/vfs/mount_context.h"

namespace zenith {

// Answers READDIR and READDIRPLUS. A listing finishes in the revision in which it began, and the
// kernel never keeps an outdated one. No state is kept per listing. Thread-safe.
class DirectoryLister {
 public:
  explicit DirectoryLister(MountContext* context) : context_(*context) {}

  // Sends the reply unless it returns an error.
  Status ListDirectory(const Request& request, const Node& node, RequestContext& call);

 private:
  MountContext& context_;
  std::atomic<uint32_t> next_nonce_ = 0;
};

}  // namespace zenith
