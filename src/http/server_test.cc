#include "http/server.h"

#include <sys/eventfd.h>
#include <sys/resource.h>

#include <filesystem>
#include <future>
#include <list>

#include "base/file_system.h"
#include "base/signing.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "http/fetch_protocol.h"
#include "http/testing/test_server.h"

namespace zenith {
namespace {

using std::chrono::hours;
using std::chrono::milliseconds;
using testing::ContainsRegex;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

void EchoRequest(const HttpRequest& request, const HttpResponder& responder) {
  responder.Send(
      MakeTextResponse(200, fmt::format("<{}|{}|{}|{}|{}>", request.method, request.origin,
                                        request.path, request.query, request.body)));
}

std::string SendRequest(const HttpServer& server, const std::string& request_line,
                        const std::string& rest = "\r\n") {
  RawConnection connection(server.port());
  connection.Send(request_line + " HTTP/1.1\r\nConnection: close\r\n" + rest);
  return connection.Receive();
}

TEST(HttpServerTest, SplitsTargetsAndOmitsTheBodyForHead) {
  const auto server = StartTestServer(EchoRequest);
  EXPECT_THAT(SendRequest(*server, "GET /a?b=c"), EndsWith("<GET||/a|b=c|>\n"));
  EXPECT_THAT(SendRequest(*server, "GET http://h:1/health"),
              EndsWith("<GET|http://h:1|/health||>\n"));
  EXPECT_THAT(SendRequest(*server, "HEAD /"),
              testing::AllOf(HasSubstr("Content-Length: 11\r\n"), EndsWith("\r\n\r\n")));
}

TEST(HttpServerTest, AnswersPipelinedAndFragmentedRequestsInOrder) {
  const auto server = StartTestServer(EchoRequest);
  const std::string requests =
      "GET /1 HTTP/1.1\r\n\r\nPUT /2 HTTP/1.1\r\nContent-Length: 2\r\n\r\nab"
      "POST /3 HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nc\r\n1\r\nd\r\n0\r\n\r\n"
      "GET /4 HTTP/1.0\r\n\r\n";
  for (const size_t step : {requests.size(), size_t{1}}) {
    RawConnection connection(server->port());
    for (size_t offset = 0; offset < requests.size(); offset += step) {
      connection.Send(requests.substr(offset, step));
    }
    EXPECT_THAT(connection.Receive(), ContainsRegex("/1.*/2..ab>.*/3..cd>.*/4"));
  }
}

TEST(HttpServerTest, InvitesTheBodyWhenTheClientExpectsThat) {
  const auto server = StartTestServer(EchoRequest);
  RawConnection connection(server->port());
  connection.Send("PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
  EXPECT_THAT(connection.Receive("\r\n\r\n"), StartsWith("HTTP/1.1 100"));
  connection.Send("ab");
  EXPECT_THAT(connection.Receive(">"), HasSubstr("ab>"));
}

TEST(HttpServerTest, RejectsMalformedAndOversizedRequests) {
  const auto server = StartTestServer(
      EchoRequest, {.max_header_bytes = 2048, .max_body_bytes = 100, .max_total_body_bytes = 50});
  const std::string chunked = "Transfer-Encoding: chunked\r\n\r\n";
  EXPECT_THAT(SendRequest(*server, "not a request line"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(SendRequest(*server, "CONNECT host:443"), StartsWith("HTTP/1.1 403"));
  EXPECT_THAT(SendRequest(*server, "GET /" + std::string(9000, 'a')), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(SendRequest(*server, "PUT /", "Content-Length: 101\r\n\r\n"),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(SendRequest(*server, "PUT /", chunked + "ff\r\n"), StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(SendRequest(*server, "PUT /", chunked + std::string(9000, '0')),
              StartsWith("HTTP/1.1 4"));
  EXPECT_THAT(SendRequest(*server, "PUT /", "Content-Length: 60\r\n\r\n" + std::string(60, 'a')),
              StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(SendRequest(*server, "PUT /", "Content-Length: 40\r\n\r\n" + std::string(40, 'a')),
              StartsWith("HTTP/1.1 200"));
}

TEST(HttpServerTest, ClosesIdleAndStalledConnections) {
  const auto server = StartTestServer(
      EchoRequest, {.idle_timeout = milliseconds(50), .stall_timeout = milliseconds(50)});
  RawConnection idle(server->port());
  RawConnection stalled(server->port());
  stalled.Send("GET / HT");
  EXPECT_EQ(idle.Receive(), "");
  EXPECT_EQ(stalled.Receive(), "");
}

TEST(HttpServerTest, IdleConnectionsMakeRoomAtTheConnectionLimit) {
  const auto server =
      StartTestServer(EchoRequest, {.max_connections = 4, .idle_timeout = hours(1)});
  std::list<RawConnection> idle_connections;
  for (int index = 0; index < 4; ++index) idle_connections.emplace_back(server->port());
  EXPECT_THAT(SendRequest(*server, "GET /"), StartsWith("HTTP/1.1 200"));
}

TEST(HttpServerTest, EndsLongPollsToAdmitAnotherClient) {
  std::atomic<int> poll_count = 0;
  const auto server = StartTestServer(
      [&](const HttpRequest& request, const HttpResponder& responder) {
        if (request.path != "/poll") return EchoRequest(request, responder);
        responder.CallAfter(hours(1), [=] { EchoRequest(request, responder); });
        ++poll_count;
      },
      {.thread_count = 1, .max_connections = 1});
  RawConnection polling(server->port());
  polling.Send("GET /poll HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(WaitUntil([&] { return poll_count == 1; }));
  EXPECT_THAT(SendRequest(*server, "GET /"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(polling.Receive(), ContainsRegex("^HTTP/1.1 200.*Connection: close"));
}

TEST(HttpServerTest, EndsOnlyTheRequestsWithoutProgressToAdmitAnotherClient) {
  std::array<std::promise<HttpResponder>, 2> responders;
  const auto server = StartTestServer(
      [&](const HttpRequest& request, const HttpResponder& responder) {
        if (request.query.empty()) return EchoRequest(request, responder);
        responders.at(std::stoul(request.query)).set_value(responder);
      },
      {.thread_count = 1, .max_connections = 2});
  std::list<RawConnection> connections;
  std::vector<HttpResponder> held_responders;
  for (const int rate : {0, 1}) {
    connections.emplace_back(server->port()).Send(fmt::format("GET /?{} HTTP/1.1\r\n\r\n", rate));
    held_responders.push_back(responders.at(rate).get_future().get());
    std::this_thread::sleep_for(kProgressReportInterval);
    HttpHeaders report;
    report.Add(kUpstreamRateHeader, std::to_string(rate));
    held_responders.back().SendInterim(report);
  }
  EXPECT_THAT(SendRequest(*server, "GET /"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(connections.front().Receive(), HasSubstr("HTTP/1.1 503"));
  held_responders.back().Send(MakeTextResponse(200, "delivered"));
  EXPECT_THAT(connections.back().Receive("delivered"), HasSubstr("HTTP/1.1 200"));
}

TEST(HttpServerTest, ClosesIdleConnectionsWhenOtherFilesUseUpTheDescriptors) {
  const auto server = StartTestServer(EchoRequest, {.idle_timeout = hours(1)});
  RawConnection idle(server->port());
  idle.Send("GET / HTTP/1.1\r\n\r\n");
  idle.Receive(">");
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit low_limit{256, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  std::vector<FileDescriptor> files;
  while (files.emplace_back(eventfd(0, EFD_CLOEXEC)).get() < 240) {
  }
  EXPECT_EQ(idle.Receive(), "");
  EXPECT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
}

TEST(HttpServerTest, SendsFilesPastStalledAndVanishedReaders) {
  const TemporaryDirectory directory;
  const std::string content = GenerateRandomBytes(24 << 20);
  ASSERT_OK(WriteFileDurably(GetRealFileSystem(), directory.GetPath("file"), content));
  ASSERT_OK_AND_ASSIGN(const std::shared_ptr<File> file,
                       GetRealFileSystem().OpenFile(directory.GetPath("file"), OpenMode::kRead));
  const HttpBody body = HttpBody::FromDescriptor(file->descriptor(), {0, content.size()}, file);
  const auto server = StartTestServer(
      [&](const HttpRequest& request, const HttpResponder& responder) {
        responder.Send(MakeRangeResponse(request.headers, body));
      },
      {.thread_count = 1, .stop_timeout = milliseconds(10)});
  RawConnection stalled(server->port());
  stalled.Send("GET / HTTP/1.1\r\n\r\n");
  RawConnection(server->port()).Send("GET / HTTP/1.1\r\n\r\n");

  EXPECT_TRUE(SendRequest(*server, "GET /").ends_with(content));
  EXPECT_THAT(SendRequest(*server, "GET /", "Range: bytes=5-9\r\n\r\n"),
              EndsWith("bytes 5-9/25165824\r\n\r\n" + content.substr(5, 5)));
  EXPECT_THAT(SendRequest(*server, "GET /", "Range: bytes=99999999-\r\n\r\n"),
              StartsWith("HTTP/1.1 416"));
  std::filesystem::resize_file(directory.GetPath("file"), 100);
  EXPECT_THAT(SendRequest(*server, "GET /"), EndsWith(content.substr(0, 100)));
}

TEST(HttpServerTest, SendsEveryRangeOfAConcatenationOfFilesAndMemory) {
  const TemporaryDirectory directory;
  ASSERT_OK(WriteFileDurably(GetRealFileSystem(), directory.GetPath("file"), "-ab-e"));
  ASSERT_OK_AND_ASSIGN(const std::shared_ptr<File> file,
                       GetRealFileSystem().OpenFile(directory.GetPath("file"), OpenMode::kRead));
  const HttpBody parts =
      HttpBody::FromDescriptor(file->descriptor(), {0, 5}, file).Select({{1, 2}, {4, 1}});
  const HttpBody body = HttpBody::Concatenate(
      {parts.Slice({0, 2}), {}, HttpBody::FromString("cd"), parts.Slice({2, 1})});
  const auto server =
      StartTestServer([&](const HttpRequest& request, const HttpResponder& responder) {
        responder.Send(MakeRangeResponse(request.headers, body));
      });
  for (size_t first = 0; first < 5; ++first) {
    for (size_t last = first; last < 5; ++last) {
      EXPECT_THAT(
          SendRequest(*server, "GET /", fmt::format("Range: bytes={}-{}\r\n\r\n", first, last)),
          EndsWith("\r\n\r\n" + std::string("abcde").substr(first, last - first + 1)));
    }
  }
}

TEST(HttpServerTest, LongPollEndsAtItsTimeoutOrWhenTheServerStops) {
  std::promise<HttpResponder> held_responder;
  const auto server = StartTestServer([&](const HttpRequest& request, HttpResponder responder) {
    const bool is_long = request.path == "/long";
    responder.CallAfter(is_long ? hours(1) : milliseconds(10),
                        [responder] { responder.Send(MakeTextResponse(200, "timeout")); });
    if (is_long) held_responder.set_value(responder);
  });
  EXPECT_THAT(SendRequest(*server, "GET /short"), EndsWith("timeout\n"));
  RawConnection connection(server->port());
  connection.Send("GET /long HTTP/1.1\r\n\r\n");
  const HttpResponder responder = held_responder.get_future().get();
  server->Stop();
  responder.Send(MakeTextResponse(200, "too late"));
  EXPECT_THAT(connection.Receive(), EndsWith("timeout\n"));
}

TEST(HttpServerTest, StopLetsABlockingHandlerFinish) {
  std::promise<void> started;
  const auto handler = [&](const HttpRequest&) {
    started.set_value();
    std::this_thread::sleep_for(milliseconds(100));
    return MakeTextResponse(200, "finished");
  };
  const auto server = StartTestServer(MakeBlockingHandler(handler, 1), {.stop_timeout = hours(1)});
  RawConnection connection(server->port());
  connection.Send("GET / HTTP/1.1\r\n\r\n");
  started.get_future().wait();
  server->Stop();
  EXPECT_THAT(connection.Receive(), EndsWith("finished\n"));
}

TEST(HttpServerTest, OnlyAWanServerSendsPadding) {
  const auto server = StartTestServer(EchoRequest, {.congestion_control = kWanCongestionControl});
  EXPECT_TRUE(SendRequest(*server, "GET /padding").ends_with(std::string(1 << 20, '\0')));
  EXPECT_THAT(SendRequest(*StartTestServer(EchoRequest), "GET /padding"),
              EndsWith("/padding||>\n"));
}

TEST(HttpServerTest, ReportsHealthMetricsAndAbandonedRequests) {
  const auto server = StartTestServer([](const HttpRequest&, const HttpResponder&) {},
                                      {.check_health = [] { return UnavailableError("behind"); }});
  EXPECT_THAT(SendRequest(*server, "GET /"), ContainsRegex("503.*abandoned"));
  EXPECT_THAT(SendRequest(*server, "GET /health"), ContainsRegex("503.*behind"));
  EXPECT_THAT(SendRequest(*server, "GET /metrics"), HasSubstr("zenith_http_responses_total"));
  EXPECT_THAT(HttpServer::Start({.listen_address = {"127.0.0.1", server->port()}}, EchoRequest),
              HasError(StatusCode::kUnavailable, "Address already in use"));
}

}  // namespace
}  // namespace zenith
