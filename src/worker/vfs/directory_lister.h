#pragma once

#include <atomic>

#include "worker/vfs/mount_context.h"
#include "worker/vfs/walk/walk_guard.h"

namespace zenith {

// Answers READDIR and READDIRPLUS. A listing finishes in the revision in which it began, and the
// kernel never keeps an outdated one. No state is kept per listing. Thread-safe.
class DirectoryLister {
 public:
  DirectoryLister(MountContext* context, WalkGuard* walks) : context_(*context), walks_(*walks) {}

  // Sends the reply unless it returns an error.
  Status ListDirectory(const Request& request, const Node& node, RequestContext& call);

 private:
  MountContext& context_;
  WalkGuard& walks_;
  std::atomic<uint32_t> next_nonce_ = 0;
};

}  // namespace zenith
