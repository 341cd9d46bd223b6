// Sends prefetch hints to the proxies that own the objects. Internal to the fetch library.
#pragma once

#include <atomic>
#include <span>

#include "fetch/fetch_counters.h"
#include "fetch/transfer_request.h"
#include "format/object_ref.h"
#include "http/protocol.h"

namespace zenith {

// Hints are dropped while many are unanswered. A proxy that rejects their ranges gets them again as
// whole objects. Thread-safe.
class HintSender {
 public:
  HintSender(HttpClient& http, const SourceSelector& selector, FetchCounters& counters)
      : http_(http), selector_(selector), counters_(counters) {}

  void Send(std::span<const ObjectPart> objects, HintPriority priority, uint64_t worker_id);

  // Turns the speculative request for `object` that waits on `route` into demand. Never dropped.
  void SendPromotion(Route route, const ObjectRef& object, uint64_t worker_id);

 private:
  void SendToProxy(int proxy, std::vector<ObjectPart> hints, const HttpHeaders& headers);
  void StartRequest(Route route, std::vector<ObjectPart> hints, HttpHeaders headers);

  HttpClient& http_;
  const SourceSelector& selector_;
  FetchCounters& counters_;
  std::atomic<int> pending_request_count_ = 0;
};

}  // namespace zenith
