#include "http/client.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <future>
#include <map>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "base/process.h"
#include "base/status.h"
#include "http/curl_transfer.h"
#include "http/message.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

constexpr milliseconds kStallCheckInterval{50};
constexpr milliseconds kIdlePollInterval{60'000};
constexpr size_t kMaxSpareHandles = 64;

// Interrupts the client's thread. Calls keep it after the client is gone.
struct Waker {
  void Wake() {
    const std::lock_guard lock(mutex);
    if (multi != nullptr) curl_multi_wakeup(multi);
  }

  std::mutex mutex;
  CURLM* multi = nullptr;  // Guarded by `mutex`. Null after Stop().
};

class CurlCall final : public HttpCall, public CurlProgress {
 public:
  explicit CurlCall(std::shared_ptr<Waker> waker) : waker_(std::move(waker)) {}

  void Cancel() override {
    if (!is_cancelled.exchange(true)) waker_->Wake();
  }

  uint64_t GetReceivedBytes() const override { return received_bytes; }

 private:
  const std::shared_ptr<Waker> waker_;
};

class CurlClient final : public HttpClient {
 public:
  CurlClient(HttpClientOptions options, CURLM* multi)
      : options_(std::move(options)), multi_(multi) {
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, long{options_.max_idle_connections});
    waker_->multi = multi_;
    thread_ = std::thread([this] { Run(); });
  }

  ~CurlClient() override { CurlClient::Stop(); }

  std::shared_ptr<HttpCall> Start(HttpClientRequest request, Callback callback) override {
    auto call = std::make_shared<CurlCall>(waker_);
    auto transfer = std::make_unique<CurlTransfer>(std::move(request), std::move(callback), call);
    std::unique_lock lock(mutex_);
    if (is_stopping_) {
      lock.unlock();
      transfer->RunCallback(MakeStoppedError(*transfer));
      return call;
    }
    const bool needs_wakeup = new_transfers_.empty();
    new_transfers_.push_back(std::move(transfer));
    lock.unlock();
    if (needs_wakeup) waker_->Wake();
    return call;
  }

  void Schedule(milliseconds delay, std::function<void()> task) override {
    const steady_clock::time_point due_time = steady_clock::now() + delay;
    std::unique_lock lock(mutex_);
    if (is_stopping_) return;
    const bool needs_wakeup = tasks_.empty() || due_time < tasks_.begin()->first;
    tasks_.emplace(due_time, std::move(task));
    lock.unlock();
    if (needs_wakeup) waker_->Wake();
  }

  void Stop() override {
    std::call_once(stop_flag_, [this] {
      {
        const std::lock_guard lock(mutex_);
        is_stopping_ = true;
      }
      waker_->Wake();
      thread_.join();
      tasks_.clear();
      for (CURL* handle : spare_handles_) curl_easy_cleanup(handle);
      const std::lock_guard lock(waker_->mutex);
      curl_multi_cleanup(std::exchange(waker_->multi, nullptr));
    });
  }

 private:
  static absl::Status MakeStoppedError(const CurlTransfer& transfer) {
    return transfer.MakeError(absl::StatusCode::kCancelled, "the HTTP client has stopped");
  }

  void Run() {
    pthread_setname_np(pthread_self(), "http-client");
    BlockSignals({SIGPIPE});  // OpenSSL writes to sockets without MSG_NOSIGNAL.
    while (AddNewTransfers()) {
      int running_count = 0;
      curl_multi_perform(multi_, &running_count);
      FinishCompletedTransfers();
      FinishAbortedTransfers();
      const milliseconds timeout = RunDueTasks();
      curl_multi_poll(multi_, nullptr, 0, static_cast<int>(timeout.count()), nullptr);
    }
    while (!transfers_.empty()) {
      Finish(transfers_.begin()->first, MakeStoppedError(*transfers_.begin()->second));
    }
  }

  // Returns false once the client is stopping.
  bool AddNewTransfers() {
    std::unique_lock lock(mutex_);
    std::vector<std::unique_ptr<CurlTransfer>> transfers = std::exchange(new_transfers_, {});
    const bool is_stopping = is_stopping_;
    lock.unlock();
    for (std::unique_ptr<CurlTransfer>& transfer : transfers) {
      if (spare_handles_.empty()) spare_handles_.push_back(curl_easy_init());
      CURL* handle = spare_handles_.back();
      spare_handles_.pop_back();
      absl::Status status = transfer->Configure(handle, options_);
      if (status.ok() && curl_multi_add_handle(multi_, handle) != CURLM_OK) {
        status = transfer->MakeError(absl::StatusCode::kInternal, "libcurl refused the request");
      }
      transfers_.emplace(handle, std::move(transfer));
      if (!status.ok()) Finish(handle, status);
    }
    return !is_stopping;
  }

  void FinishCompletedTransfers() {
    int remaining_count = 0;
    while (const CURLMsg* message = curl_multi_info_read(multi_, &remaining_count)) {
      CURL* handle = message->easy_handle;
      Finish(handle, transfers_.at(handle)->TakeResult(message->data.result));
    }
  }

  void FinishAbortedTransfers() {
    const steady_clock::time_point now = steady_clock::now();
    for (auto iterator = transfers_.begin(); iterator != transfers_.end();) {
      const auto& [handle, transfer] = *iterator++;
      const absl::Status status = transfer->CheckProgress(now);
      if (!status.ok()) Finish(handle, status);
    }
  }

  void Finish(CURL* handle, absl::StatusOr<HttpClientResponse> result) {
    curl_multi_remove_handle(multi_, handle);
    const auto node = transfers_.extract(handle);
    node.mapped()->RunCallback(std::move(result));
    if (spare_handles_.size() < kMaxSpareHandles) {
      curl_easy_reset(handle);
      spare_handles_.push_back(handle);
    } else {
      curl_easy_cleanup(handle);
    }
  }

  // Returns how long the thread may sleep.
  milliseconds RunDueTasks() {
    const steady_clock::time_point now = steady_clock::now();
    const milliseconds timeout = transfers_.empty() ? kIdlePollInterval : kStallCheckInterval;
    while (true) {
      std::unique_lock lock(mutex_);
      if (tasks_.empty()) return timeout;
      if (tasks_.begin()->first > now) {
        return std::min(timeout, std::chrono::ceil<milliseconds>(tasks_.begin()->first - now));
      }
      const auto node = tasks_.extract(tasks_.begin());
      lock.unlock();
      node.mapped()();
    }
  }

  const HttpClientOptions options_;
  CURLM* const multi_;
  const std::shared_ptr<Waker> waker_ = std::make_shared<Waker>();

  std::mutex mutex_;  // Guards the next three members.
  bool is_stopping_ = false;
  std::vector<std::unique_ptr<CurlTransfer>> new_transfers_;
  std::multimap<steady_clock::time_point, std::function<void()>> tasks_;

  // Used only by `thread_`.
  std::unordered_map<CURL*, std::unique_ptr<CurlTransfer>> transfers_;
  std::vector<CURL*> spare_handles_;

  std::thread thread_;
  std::once_flag stop_flag_;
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
  static const CURLcode kInitResult = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (!options.ca_file.empty() && access(options.ca_file.c_str(), R_OK) != 0) {
    return ErrnoError(errno, "cannot read the certificates in " + options.ca_file);
  }
  CURLM* multi = kInitResult == CURLE_OK ? curl_multi_init() : nullptr;
  if (multi == nullptr) return absl::InternalError("cannot initialize libcurl");
  if (const char* path = secure_getenv("SSL_CERT_FILE"); path && options.ca_file.empty()) {
    options.ca_file = path;
  }
  return std::make_unique<CurlClient>(std::move(options), multi);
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
  return std::move(response.body);
}

}  // namespace zenith
