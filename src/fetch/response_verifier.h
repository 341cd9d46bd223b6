// The hash check of every object and block that a worker receives from a proxy, a replica or a
// peer.
#pragma once

#include <functional>
#include <vector>

#include "base/thread_pool.h"
#include "format/object_ref.h"
#include "http/client.h"

namespace zenith {

// Takes ownership of a response, and returns it only if it is intact. A caller that ignores the
// status therefore has no bytes to pass on. For use on the thread of `http`, except where noted.
class ResponseVerifier {
 public:
  using Callback = std::function<void(StatusOr<HttpClientResponse>)>;

  // Hashing this many bytes takes about as long as handing them to another thread and back.
  static constexpr size_t kMaxInlineBytes = 192 << 10;

  ResponseVerifier(HttpClient& http, int max_threads)
      : http_(http), pool_("verify", std::min(GetCoreCount(), max_threads)) {}

  // Calls `callback` with `response` if its body is exactly the concatenation of `expected_parts`,
  // and otherwise with kDataLoss. It runs inside this call if the body has at most kMaxInlineBytes
  // or `is_thread_idle` is true; otherwise later on the thread of `http`, unless that stops first.
  void Verify(HttpClientResponse response, std::vector<ObjectRef> expected_parts,
              bool is_thread_idle, Callback callback);

  // Call after `http` has stopped, from any thread.
  void WaitUntilIdle() { pool_.WaitUntilIdle(); }

 private:
  HttpClient& http_;
  ThreadPool pool_;
};

}  // namespace zenith
