#include "fetch/tracker_client.h"

#include <atomic>

#include "base/testing/status_matchers.h"
#include "base/testing/wait_until.h"
#include "http/testing/test_server.h"

namespace zenith {
namespace {

TEST(TrackerClientTest, SendsNoAnnouncementOrClaimToABackupProxy) {
  std::atomic<int> primary_count = 0;
  std::atomic<int> backup_count = 0;
  const auto start_proxy = [](std::atomic<int>& request_count) {
    return StartTestServer([&](const HttpRequest&, const HttpResponder& responder) {
      ++request_count;
      responder.Send(MakeTextResponse(200, ""));
    });
  };
  const auto primary = start_proxy(primary_count);
  const auto backup = start_proxy(backup_count);
  SourceSelector sources({"replica"}, {primary->url()}, false, {backup->url()});
  sources.ReportProxyKind(0, /*is_zenith_proxy=*/true);
  sources.ReportProxyFailure(0, UnavailableError("refused"), GetMonotonicTime());
  ASSERT_OK_AND_ASSIGN(const auto http, HttpClient::Create());
  TrackerClient client(*http, sources, /*port=*/1, /*rack=*/"", [](auto) {});
  http->Post([&] {
    client.BeginFetch(1);
    client.SendClaim({}, [](const Assignment*) {});
  });
  EXPECT_TRUE(WaitUntil([&] { return primary_count >= 3; }));
  http->Stop();
  EXPECT_EQ(backup_count, 0);
}

TEST(TrackerClientTest, DemotesAProxyThatAnswersNoAnnouncementWhileAnotherDoes) {
  const auto paused = StartTestServer(
      [](const HttpRequest&, const HttpResponder& responder) {
        responder.CallAfter(std::chrono::hours(1), [responder] {});
      },
      {.stop_timeout = std::chrono::seconds(0)});
  const auto running = StartTestServer([](const HttpRequest&, const HttpResponder& responder) {
    responder.Send(MakeTextResponse(200, ""));
  });
  SourceSelector sources({"replica"}, {paused->url(), running->url()}, false);
  for (const int proxy : {0, 1}) sources.ReportProxyKind(proxy, /*is_zenith_proxy=*/true);
  ASSERT_OK_AND_ASSIGN(const auto http, HttpClient::Create());
  TrackerClient client(*http, sources, /*port=*/1, /*rack=*/"", [](auto) {});
  http->Post([&] { client.BeginFetch(1); });
  EXPECT_TRUE(WaitUntil([&] { return !sources.IsProxyHealthy(0); }));
  http->Stop();
  EXPECT_TRUE(sources.IsProxyHealthy(1));
}

}  // namespace
}  // namespace zenith
