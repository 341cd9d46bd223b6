#include <future>

#include "base/testing/status_matchers.h"
#include "http/client.h"
#include "http/testing/test_server.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::string_view kHeaderEnd = "\r\n\r\n";
constexpr std::string_view kResponse = "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nabcdef";
constexpr std::string_view kFirstPart =
    "HTTP/1.1 200 OK\r\nAccept-Ranges: bytes\r\nContent-Length: 6\r\n\r\nab";
constexpr std::string_view kSecondPart = "HTTP/1.1 206 Partial\r\nContent-Length: 4\r\n\r\ncdef";

// The parameter is HttpClientRequest::allows_pooled_body.
class ClientConnectionTest : public testing::TestWithParam<bool> {
 protected:
  std::future<StatusOr<std::string>> StartRequest(HttpClientRequest request = {}) {
    request.url = server_.url();
    request.allows_pooled_body = GetParam();
    const auto promise = std::make_shared<std::promise<StatusOr<std::string>>>();
    call_ = client_->Start(request, [promise](StatusOr<HttpClientResponse> result) {
      promise->set_value(result.ok() ? StatusOr<std::string>(std::string(result->GetBody()))
                                     : result.status());
    });
    return promise->get_future();
  }

  RawConnection AnswerNewConnection(std::string_view response,
                                    const std::string& expected_text = "GET / ") {
    RawConnection connection = server_.AcceptConnection();
    EXPECT_THAT(connection.Receive(kHeaderEnd), HasSubstr(expected_text));
    connection.Send(response);
    return connection;
  }

  RawServer server_;
  const std::unique_ptr<HttpClient> client_ = HttpClient::Create().value();
  std::shared_ptr<HttpCall> call_;
};

INSTANTIATE_TEST_SUITE_P(BodyKinds, ClientConnectionTest, testing::Bool());

TEST_P(ClientConnectionTest, ReadsEveryKindOfFraming) {
  for (const std::string_view response :
       {"HTTP/1.0 200 OK\r\n\r\nabcdef",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n4\r\ncdef\r\n0\r\n\r\n",
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nabcdefexcess"}) {
    auto result = StartRequest();
    AnswerNewConnection(response);
    EXPECT_EQ(result.get().value_or("error"), "abcdef") << response;
  }
}

TEST_P(ClientConnectionTest, RefusesTruncatedAndMalformedResponses) {
  for (const std::string& response :
       {std::string(), std::string(kFirstPart), std::string("no HTTP at all\r\n\r\n"),
        std::string("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n"),
        "HTTP/1.1 200 OK\r\nName: " + std::string(100'000, 'x') + "\r\n\r\n"}) {
    auto result = StartRequest();
    AnswerNewConnection(response);
    EXPECT_THAT(result.get(), HasError(StatusCode::kUnavailable, server_.url()));
  }
}

TEST_P(ClientConnectionTest, RepeatsARequestThatAUsedConnectionClosesOrIgnores) {
  auto result = StartRequest();
  std::optional<RawConnection> connection = AnswerNewConnection(kResponse);
  ASSERT_OK(result.get());
  for (const bool is_closed : {true, false}) {
    result = StartRequest({.reconnect_delay = is_closed ? 0ms : 500ms});
    connection.value().Receive(kHeaderEnd);
    if (is_closed) connection.reset();
    connection = AnswerNewConnection(kResponse);
    EXPECT_EQ(result.get().value_or("error"), "abcdef");
  }
}

TEST_P(ClientConnectionTest, ContinuesAStalledBodyOnANewConnection) {
  auto result = StartRequest({.reconnect_delay = 1s});
  const RawConnection stalled = AnswerNewConnection(kFirstPart);
  AnswerNewConnection(kSecondPart, "Range: bytes=2-5\r\n");
  EXPECT_EQ(result.get().value_or("error"), "abcdef");
}

TEST_P(ClientConnectionTest, SuspendingClosesTheConnectionAndKeepsTheBytes) {
  auto result = StartRequest();
  RawConnection connection = AnswerNewConnection(kFirstPart);
  std::atomic<uint64_t> body_bytes = 0;
  ASSERT_TRUE(WaitUntil([&] {
    client_->Post([&] { body_bytes = call_->GetProgress().body_bytes; });
    return body_bytes == 2;
  }));
  client_->Post([&] { call_->Suspend(); });
  EXPECT_EQ(connection.Receive(), "");
  client_->Post([&] { call_->Resume(); });
  AnswerNewConnection(kSecondPart, "Range: bytes=2-5\r\n");
  EXPECT_EQ(result.get().value_or("error"), "abcdef");
}

std::string MakeRangeReply(std::string_view content_range, std::string_view body) {
  return fmt::format(
      "HTTP/1.1 206 Partial\r\nConnection: close\r\nContent-Range: bytes {}\r\n"
      "Content-Length: {}\r\n\r\n{}",
      content_range, body.size(), body);
}

TEST_P(ClientConnectionTest, RequestsTheRestOfAShortenedRange) {
  auto result = StartRequest({.range = ByteRange{1, 100}});
  AnswerNewConnection(MakeRangeReply("1-2/6", "bc"), "Range: bytes=1-100\r\n");
  ASSERT_EQ(result.wait_for(100ms), std::future_status::timeout);
  AnswerNewConnection(MakeRangeReply("3-4/6", "de"), "Range: bytes=3-5\r\n");
  AnswerNewConnection(MakeRangeReply("5-5/6", "f"), "Range: bytes=5-5\r\n");
  EXPECT_EQ(result.get().value_or("error"), "bcdef");
}

TEST_P(ClientConnectionTest, RefusesAnotherRange) {
  auto result = StartRequest({.range = ByteRange{1, 2}});
  AnswerNewConnection(MakeRangeReply("0-1/6", "ab"));
  EXPECT_THAT(result.get(), HasError(StatusCode::kUnavailable, "offset 0, expected 1"));
}

TEST_P(ClientConnectionTest, RefusesAContinuationFromAnotherResource) {
  auto result = StartRequest({.reconnect_delay = 1s});
  const RawConnection stalled = AnswerNewConnection(kFirstPart);
  AnswerNewConnection(MakeRangeReply("2-5/1000", "wxyz"), "Range: bytes=2-5\r\n");
  EXPECT_THAT(result.get(), HasError(StatusCode::kUnavailable, "1000 bytes, expected 6"));
}

}  // namespace
}  // namespace zenith
