#include "http/synchronous_client.h"

#include "http/curl_transfer.h"

namespace zenith {

SynchronousHttpClient::~SynchronousHttpClient() {
  for (CURL* handle : idle_handles_) curl_easy_cleanup(handle);
}

void* SynchronousHttpClient::TakeHandle() {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) {
    if (unopened_count_ == 0) return nullptr;
    --unopened_count_;
    return curl_easy_init();
  }
  CURL* handle = idle_handles_.back();
  idle_handles_.pop_back();
  return handle;
}

absl::StatusOr<HttpClientResponse> SynchronousHttpClient::Send(HttpClientRequest request) {
  CURL* handle = TakeHandle();
  if (handle == nullptr) return absl::ResourceExhaustedError("too many synchronous requests");
  CurlTransfer transfer(std::move(request), nullptr, std::make_shared<CurlProgress>());
  const absl::Status status = transfer.Configure(handle, {});
  curl_easy_setopt(handle, CURLOPT_MAXCONNECTS, static_cast<long>(server_count_ + 1));
  absl::StatusOr<HttpClientResponse> result =
      status.ok() ? transfer.TakeResult(curl_easy_perform(handle)) : status;
  curl_easy_reset(handle);
  const std::lock_guard lock(mutex_);
  idle_handles_.push_back(handle);
  return result;
}

}  // namespace zenith
