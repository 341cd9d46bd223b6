#include "http/synchronous_client.h"

#include "base/signing.h"
#include "base/testing/status_matchers.h"
#include "http/testing/test_server.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

class SynchronousHttpClientTest : public testing::Test {
 protected:
  std::unique_ptr<HttpServer> StartProxy() {
    return StartTestServer([this](const HttpRequest& request, const HttpResponder& responder) {
      EXPECT_EQ(request.origin, "http://replica:1");
      EXPECT_EQ(request.headers.Get("Host"), "replica:1");
      responder.Send(MakeRangeResponse(request.headers, HttpBody::FromString(content_)));
    });
  }

  const std::string content_ = GenerateRandomBytes(1'000'000);
  const std::unique_ptr<HttpClient> curl_initializer_ = HttpClient::Create().value();
  std::unique_ptr<HttpServer> proxy_ = StartProxy();
  SynchronousHttpClient client_{1, 100us};
  HttpClientRequest request_{
      .url = "http://replica:1/object", .proxy_url = proxy_->url(), .total_timeout = 60s};
};

TEST_F(SynchronousHttpClientTest, ReceivesRangesOfAnySize) {
  for (const uint64_t size : {1, 65'536, 900'000, 100}) {
    request_.range = {7, size};
    ASSERT_OK_AND_ASSIGN(const HttpClientResponse response, client_.Send(request_));
    EXPECT_EQ(response.status, 206);
    EXPECT_EQ(response.headers.GetNumber("Content-Length"), size);
    EXPECT_TRUE(response.body == content_.substr(7, size));
  }
}

TEST_F(SynchronousHttpClientTest, OversizedResponseFailsAndDoesNotAffectTheNext) {
  request_.max_response_bytes = 10;
  EXPECT_THAT(client_.Send(request_), HasError(StatusCode::kUnavailable, "body limit"));
  request_.range = {5, 10};
  EXPECT_EQ(client_.Send(request_).value().body, content_.substr(5, 10));
}

TEST_F(SynchronousHttpClientTest, ClosedConnectionIsNotReused) {
  ASSERT_OK(client_.Send(request_));
  proxy_.reset();
  EXPECT_THAT(client_.Send(request_), HasError(StatusCode::kUnavailable, request_.proxy_url));
  EXPECT_THAT(client_.Send(request_), HasError(StatusCode::kUnavailable, "cannot connect"));
}

TEST_F(SynchronousHttpClientTest, UrlCannotAddAHeader) {
  request_.url += " HTTP/1.1\r\nInjected: 1";
  EXPECT_THAT(client_.Send(request_), HasError(StatusCode::kInvalidArgument, "malformed URL"));
}

}  // namespace
}  // namespace zenith
