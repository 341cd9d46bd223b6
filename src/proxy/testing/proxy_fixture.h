// A real proxy between a test and two upstreams that the test controls.
#pragma once

#include <future>
#include <map>

#include "base/mutex.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "http/client.h"
#include "http/protocol.h"
#include "http/testing/test_server.h"
#include "proxy/proxy.h"

namespace zenith {

// Serves files from memory, and can hold requests unanswered. Thread-safe.
class FakeUpstream {
 public:
  const std::string& url() const { return url_; }

  // Also answers the held requests for `path`.
  void SetResponse(const std::string& path, HttpResponse response) {
    const MutexLock lock(mutex_);
    for (const HttpResponder& responder : std::exchange(files_[path].held, {}))
      responder.Send(response);
    files_[path].response = std::move(response);
  }

  // Returns the path of the object.
  std::string AddObject(const std::string& content) {
    std::string path = MakeObjectUrlPath(ComputeHash(content));
    SetResponse(path, {200, {}, HttpBody::FromString(content)});
    return path;
  }

  // Holds the requests for `path` until SetResponse. Long polls are always held.
  void HoldRequests(const std::string& path) {
    const MutexLock lock(mutex_);
    files_[path].response.reset();
  }

  size_t CountRequests(const std::string& path) {
    const MutexLock lock(mutex_);
    return files_[path].request_count;
  }

  size_t CountHeldRequests(const std::string& path) {
    const MutexLock lock(mutex_);
    return files_[path].held.size();
  }

 private:
  struct ServedFile {
    std::optional<HttpResponse> response = MakeTextResponse(404, "absent");
    std::vector<HttpResponder> held;
    size_t request_count = 0;
  };

  void HandleRequest(const HttpRequest& request, const HttpResponder& responder) {
    const MutexLock lock(mutex_);
    ServedFile& file = files_[request.path];
    ++file.request_count;
    if (file.response && !ParseLongPoll(request)) return responder.Send(*file.response);
    file.held.push_back(responder);
  }

  Mutex mutex_;
  std::map<std::string, ServedFile> files_ ABSL_GUARDED_BY(mutex_);
  const std::unique_ptr<HttpServer> server_ =
      StartTestServer(std::bind_front(&FakeUpstream::HandleRequest, this),
                      {.stop_timeout = std::chrono::milliseconds(0)});
  const std::string url_ = server_->url();
};

class ProxyFixture : public testing::Test {
 protected:
  void SetUp() override { RestartProxy(); }

  void RestartProxy() {
    proxy_.reset();
    ASSERT_OK_AND_ASSIGN(proxy_, Proxy::Start(options_));
  }

  // Sends `request` through the proxy, unless it names another.
  std::future<HttpClientResponse> StartRequest(HttpClientRequest request) {
    if (request.proxy_url.empty()) request.proxy_url = proxy_->url();
    const auto promise = std::make_shared<std::promise<HttpClientResponse>>();
    client_->Start(std::move(request), [promise](StatusOr<HttpClientResponse> result) {
      EXPECT_OK(result);
      promise->set_value(std::move(result).value_or(HttpClientResponse()));
    });
    return promise->get_future();
  }

  HttpClientResponse Get(const std::string& url, HttpHeaders headers = {}) {
    return StartRequest({.url = url, .headers = std::move(headers)}).get();
  }

  static HttpHeaders MakeHeaders(std::string_view name, std::string_view value) {
    HttpHeaders headers;
    headers.Add(name, value);
    return headers;
  }

  const TemporaryDirectory directory_;
  FakeUpstream first_;
  FakeUpstream second_;
  ProxyOptions options_{.cache_directory = directory_.GetPath("cache"),
                        .allowed_upstreams = {*ParseUrl(first_.url()), *ParseUrl(second_.url())},
                        .thread_count = 2};
  std::unique_ptr<Proxy> proxy_;
  const std::unique_ptr<HttpClient> client_ = HttpClient::Create().value();
};

}  // namespace zenith
