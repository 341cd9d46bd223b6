// Serves the trace index from memory: whole, as the changes since a version, or as a page.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/mutex.h"
#include "http/server.h"
#include "trace/release_map.h"

namespace zenith {

// Thread-safe. The HTTP server must stop before this is destroyed.
class TraceIndexServer {
 public:
  explicit TraceIndexServer(bool is_origin = false);

  // Answers a GET. Until the first SetIndex, a request waits for up to kFirstIndexTimeout, and
  // the response has kTracePendingHeader. Never blocks.
  void HandleRequest(const HttpRequest& request, const HttpResponder& responder);

  // Answers the waiting long polls if the version is new. Calls must not overlap.
  void SetIndex(VersionedIndex index);
  // Later requests do not wait for the first SetIndex.
  void StopWaitingForIndex();
  std::shared_ptr<const VersionedIndex> GetIndex() const;

 private:
  struct Waiter {
    HttpResponder responder;
    std::optional<uint64_t> known_version;
    std::optional<std::string> directory;  // Whose page is requested.
  };
  struct Change {
    uint64_t old_version = 0;
    std::vector<std::string> releases;
  };

  HttpResponse BuildResponse(const Waiter& waiter) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  HttpResponse MakeResponse(const VersionedIndex& index, std::string body) const;

  const bool is_origin_;
  mutable Mutex mutex_;
  bool has_index_ ABSL_GUARDED_BY(mutex_) = false;
  std::chrono::seconds first_index_timeout_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const VersionedIndex> index_ ABSL_GUARDED_BY(mutex_);
  HttpResponse whole_response_ ABSL_GUARDED_BY(mutex_);
  std::deque<Change> changes_ ABSL_GUARDED_BY(mutex_);  // Oldest first.
  std::map<uint64_t, HttpResponse> responses_by_base_ ABSL_GUARDED_BY(mutex_);
  std::map<uint64_t, Waiter> waiters_ ABSL_GUARDED_BY(mutex_);  // At most one per connection.
  uint64_t next_waiter_id_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace zenith
