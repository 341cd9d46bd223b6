#include "http/client.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <future>
#include <mutex>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "http/client_call.h"
#include "http/message.h"
#include "http/tuning.h"

namespace zenith {
namespace {

Status MakeStoppedError() { return CancelledError("the HTTP client has stopped"); }

class EventLoopClient final : public HttpClient {
 public:
  EventLoopClient(HttpClientOptions options, std::shared_ptr<EventLoop> loop)
      : options_(std::move(options)),
        loop_(std::move(loop)),
        pool_(loop_, options_.max_idle_connections, options_.ca_file) {}

  ~EventLoopClient() override { EventLoopClient::Stop(); }

  std::shared_ptr<HttpCall> Start(HttpClientRequest request, Callback callback) override {
    auto call = std::make_shared<ClientCall>(loop_, pool_, options_, std::move(request),
                                             std::move(callback));
    if (loop_->IsCurrent() && !loop_->IsStopping()) {
      StartCall(call);
    } else if (!loop_->Post([this, call] { StartCall(call); })) {
      call->Finish(MakeStoppedError());
    }
    return call;
  }

  void Schedule(std::chrono::milliseconds delay, std::function<void()> task) override {
    loop_->Schedule(delay, std::move(task));
  }

  bool Dispatch(std::function<void()> task) override { return loop_->Dispatch(std::move(task)); }
  bool Post(std::function<void()> task) override { return loop_->Post(std::move(task)); }

  void Stop() override {
    std::call_once(stop_flag_, [this] {
      loop_->Stop([this] {
        for (const auto& call : CopyCalls()) call->Finish(MakeStoppedError());
        pool_.Clear();
      });
    });
  }

 private:
  std::vector<std::shared_ptr<ClientCall>> CopyCalls() const {
    return {calls_.begin(), calls_.end()};
  }

  void StartCall(const std::shared_ptr<ClientCall>& call) {
    calls_.insert(call);
    call->Start([this](const std::shared_ptr<ClientCall>& finished) { calls_.erase(finished); });
    ScheduleProgressCheck();
  }

  void ScheduleProgressCheck() {
    if (calls_.empty() || std::exchange(is_check_scheduled_, true)) return;
    loop_->Schedule(http_tuning::kProgressCheckInterval, [this] {
      is_check_scheduled_ = false;
      const MonotonicTime now = GetMonotonicTime();
      for (const auto& call : CopyCalls()) call->CheckProgress(now);
      ScheduleProgressCheck();
    });
  }

  const HttpClientOptions options_;
  const std::shared_ptr<EventLoop> loop_;
  std::once_flag stop_flag_;

  // Used on the loop only.
  ConnectionPool pool_;
  absl::flat_hash_set<std::shared_ptr<ClientCall>> calls_;
  bool is_check_scheduled_ = false;
};

}  // namespace

absl::Status HttpClientResponse::ToStatus() const {
  if (status / 100 == 2) return absl::OkStatus();
  std::string message = absl::StrCat("HTTP status ", status);
  if (!body.empty() && headers.Get("Content-Type").value_or("").starts_with("text/plain")) {
    std::string line = body.substr(0, body.find('\n'));
    std::replace_if(line.begin(), line.end(), absl::ascii_iscntrl, ' ');
    absl::StrAppend(&message, ": ", line);
  }
  return {ConvertHttpStatus(status, headers), message};
}

absl::StatusOr<std::unique_ptr<HttpClient>> HttpClient::Create(HttpClientOptions options) {
  if (!options.ca_file.empty() && access(options.ca_file.c_str(), R_OK) != 0) {
    return ErrnoError(errno, "cannot read the certificates in " + options.ca_file);
  }
  if (const char* path = secure_getenv("SSL_CERT_FILE"); path && options.ca_file.empty()) {
    options.ca_file = path;
  }
  ZENITH_ASSIGN_OR_RETURN(auto loop, EventLoop::Start(options.max_poll_time));
  return std::make_unique<EventLoopClient>(std::move(options), std::move(loop));
}

absl::StatusOr<HttpClientResponse> HttpClient::Send(HttpClientRequest request,
                                                    const std::stop_token& stop_token) {
  const auto promise = std::make_shared<std::promise<absl::StatusOr<HttpClientResponse>>>();
  auto future = promise->get_future();
  const std::shared_ptr<HttpCall> call =
      Start(std::move(request), [promise](absl::StatusOr<HttpClientResponse> result) {
        promise->set_value(std::move(result));
      });
  const std::stop_callback cancel_on_stop(stop_token, [&call] { call->Cancel(); });
  return future.get();
}

absl::StatusOr<std::string> HttpClient::FetchBody(HttpClientRequest request,
                                                  const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, Send(std::move(request), stop_token));
  ZENITH_RETURN_IF_ERROR(response.ToStatus());
  return response.pooled_body.buffer ? std::string(response.GetBody()) : std::move(response.body);
}

}  // namespace zenith
