#include "fetch/hedged_request.h"

#include <utility>

#include "base/status.h"

namespace zenith {
namespace {

constexpr std::chrono::milliseconds kHedgeDelay{200};

// After its first request has started, it is used only on the client's thread.
struct HedgedRequest : std::enable_shared_from_this<HedgedRequest> {
  void StartRequest(size_t index) {
    if (!callback || index != started_count || index == requests.size()) return;
    ++started_count;
    const auto self = shared_from_this();
    http->Start(std::move(requests[index]), [self, index](StatusOr<HttpClientResponse> response) {
      if (!self->callback) return;
      if (!response.ok() && ++self->failed_count < self->requests.size()) {
        return self->StartRequest(index + 1);
      }
      std::exchange(self->callback, nullptr)(std::move(response));
    });
    http->Schedule(kHedgeDelay, [self, index] { self->StartRequest(index + 1); });
  }

  HttpClient* http = nullptr;
  std::vector<HttpClientRequest> requests;
  HttpClient::Callback callback;  // Empty once it has run.
  size_t started_count = 0;
  size_t failed_count = 0;
};

}  // namespace

void SendHedgedRequest(HttpClient& http, std::vector<HttpClientRequest> requests,
                       HttpClient::Callback callback) {
  const auto hedged = std::make_shared<HedgedRequest>();
  hedged->http = &http;
  hedged->requests = std::move(requests);
  hedged->callback = std::move(callback);
  hedged->StartRequest(0);
}

}  // namespace zenith
