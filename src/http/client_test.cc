#include "http/client.h"

#include <future>

#include "base/signing.h"
#include "base/testing/status_matchers.h"
#include "base/thread_pool.h"
#include "http/testing/test_server.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;

class HttpClientTest : public testing::Test {
 protected:
  void HandleRequest(const HttpRequest& request, const HttpResponder& responder) {
    if (request.path == "/stall") {
      responder.CallAfter(std::chrono::hours(1), [responder] {});
      ++stalled_request_count_;
    } else if (request.path == "/redirect") {
      HttpResponse response{302};
      response.headers.Add("Location", request.query.empty() ? "redirect" : request.query);
      responder.Send(response);
    } else if (request.path == "/interim") {
      responder.SendInterim(request.headers);
      responder.Send(MakeTextResponse(200, "final"));
    } else if (request.path == "/error") {
      responder.Send(MakeErrorResponse(AlreadyExistsError("tag exists")));
    } else if (request.path == "/origin") {
      responder.Send(MakeTextResponse(
          200, fmt::format("{} {}", request.origin, request.headers.Get("Host").value_or(""))));
    } else {
      responder.Send(MakeRangeResponse(request.headers, HttpBody::FromString(request.body)));
    }
  }

  std::atomic<int> stalled_request_count_{0};
  const std::unique_ptr<HttpServer> server_ =
      StartTestServer(std::bind_front(&HttpClientTest::HandleRequest, this),
                      {.max_body_bytes = 8 << 20, .stop_timeout = milliseconds(10)});
  const std::string url_ = server_->url();
  const std::unique_ptr<HttpClient> client_ = HttpClient::Create().value();
};

TEST_F(HttpClientTest, TransfersBodiesFromManyThreads) {
  EXPECT_OK(RunInParallel(64, 8, [&](size_t index) -> Status {
    const std::string body = GenerateRandomBytes(index * index * 1000);
    ZENITH_ASSIGN_OR_RETURN(const HttpClientResponse response,
                            client_->Send({.method = "PUT", .url = url_, .body = body}));
    EXPECT_TRUE(response.body == body) << index;
    return response.ToStatus();
  }));
}

TEST_F(HttpClientTest, RequestsRanges) {
  ASSERT_OK_AND_ASSIGN(
      const HttpClientResponse response,
      client_->Send({.method = "POST", .url = url_, .body = "abcdef", .range = ByteRange{1, 3}}));
  EXPECT_EQ(response.status, 206);
  EXPECT_EQ(response.body, "bcd");
}

TEST_F(HttpClientTest, BoundsResponsesButStillReportsErrorMessages) {
  EXPECT_THAT(client_->Send({.method = "PUT", .url = url_, .body = "abc", .max_response_bytes = 2}),
              HasError(StatusCode::kOutOfRange, "exceeds 2 bytes"));
  EXPECT_THAT(client_->Send({.url = url_ + "/error", .max_response_bytes = 2})->ToStatus(),
              HasError(StatusCode::kAlreadyExists, "409: tag exists"));
}

TEST_F(HttpClientTest, OversizedResponseDoesNotAffectTheNext) {
  const std::string body = GenerateRandomBytes(1'000'000);
  HttpClientRequest request{.method = "PUT", .url = url_, .body = body, .max_response_bytes = 10};
  EXPECT_THAT(client_->Send(request), HasError(StatusCode::kOutOfRange, "exceeds 10 bytes"));
  request.range = {5, 10};
  EXPECT_EQ(client_->Send(request).value().body, body.substr(5, 10));
}

TEST_F(HttpClientTest, UrlCannotAddAHeader) {
  for (const std::string& proxy_url : {std::string(), url_}) {
    EXPECT_THAT(client_->Send({.url = url_ + "/ HTTP/1.1\r\nInjected: 1", .proxy_url = proxy_url}),
                HasError(StatusCode::kInvalidArgument, "URL"));
  }
}

TEST_F(HttpClientTest, AsksTheProxyForHttpsUrlsInsteadOfTunneling) {
  EXPECT_EQ(client_->Send({.url = "https://replica.invalid:8/origin", .proxy_url = url_})->body,
            "https://replica.invalid:8 replica.invalid:8\n");
}

TEST_F(HttpClientTest, IgnoresTheProxyInTheEnvironment) {
  setenv("http_proxy", url_.c_str(), 1);
  EXPECT_THAT(client_->Send({.url = url_ + "/origin"})->body, testing::StartsWith(" 127.0.0.1"));
  unsetenv("http_proxy");
}

TEST_F(HttpClientTest, ReportsTimeoutsAndRefusedConnections) {
  EXPECT_THAT(client_->Send({.url = url_ + "/stall", .stall_timeout = milliseconds(50)}),
              HasError(StatusCode::kDeadlineExceeded, "no data for 50 ms"));
  EXPECT_THAT(client_->Send({.url = url_ + "/stall", .total_timeout = milliseconds(50)}),
              HasError(StatusCode::kDeadlineExceeded, url_));
  server_->Stop();
  EXPECT_THAT(client_->Send({.url = url_}), HasError(StatusCode::kUnavailable, url_));
}

TEST_F(HttpClientTest, CancelsByStopTokenAndByStopping) {
  std::stop_source stop_source;
  auto first =
      std::async([&] { return client_->Send({.url = url_ + "/stall"}, stop_source.get_token()); });
  auto second = std::async([&] { return client_->Send({.url = url_ + "/stall"}); });
  ASSERT_TRUE(WaitUntil([&] { return stalled_request_count_ == 2; }));
  stop_source.request_stop();
  EXPECT_THAT(first.get(), HasError(StatusCode::kCancelled, "cancelled"));
  client_->Stop();
  EXPECT_THAT(second.get(), HasError(StatusCode::kCancelled, "stopped"));
  EXPECT_THAT(client_->Send({.url = url_}), HasError(StatusCode::kCancelled, "stopped"));
}

TEST_F(HttpClientTest, FollowsRedirectsOnlyWithinTheHost) {
  EXPECT_EQ(client_->Send({.url = url_ + "/redirect?/interim"})->body, "final\n");
  EXPECT_EQ(client_->Send({.method = "POST", .url = url_ + "/redirect?/interim"})->status, 302);
  EXPECT_THAT(client_->Send({.url = url_ + "/redirect"}),
              HasError(StatusCode::kPermissionDenied, "follows 5 others"));
  const std::string other_host = fmt::format("http://localhost:{}/interim", server_->port());
  EXPECT_EQ(client_->Send({.url = other_host})->body, "final\n");
  EXPECT_THAT(client_->Send({.url = url_ + "/redirect?" + other_host}),
              HasError(StatusCode::kPermissionDenied, "another host"));
}

TEST_F(HttpClientTest, ReportsInterimResponses) {
  std::string user_agent;
  const auto record = [&](const HttpHeaders& headers) {
    user_agent = headers.Get("User-Agent").value_or("");
  };
  EXPECT_EQ(client_->Send({.url = url_ + "/interim", .on_interim_response = record})->status, 200);
  EXPECT_EQ(user_agent, "zenith");
}

TEST_F(HttpClientTest, RunsScheduledTasks) {
  std::promise<void> has_run;
  client_->Schedule(std::chrono::hours(1), [] { ADD_FAILURE() << "the task ran early"; });
  client_->Schedule(milliseconds(1), [&] { has_run.set_value(); });
  EXPECT_EQ(has_run.get_future().wait_for(std::chrono::seconds(50)), std::future_status::ready);
  client_->Stop();
}

}  // namespace
}  // namespace zenith
