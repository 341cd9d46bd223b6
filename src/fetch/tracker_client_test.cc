#include "fetch/tracker_client.h"

#include <atomic>

#include "base/testing/status_matchers.h"
#include "base/testing/wait_until.h"
#include "http/fetch_protocol.h"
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

// Proxy 0 answers no announcement, and proxy 1 answers all.
class UnansweredAnnouncementTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const int proxy : {0, 1}) sources_.ReportProxyKind(proxy, /*is_zenith_proxy=*/true);
  }
  void TearDown() override { http_->Stop(); }

  void BeginFetch() {
    http_->Post([this] { client_.BeginFetch(1); });
  }

  std::atomic<int> answer_count_ = 0;
  const std::unique_ptr<HttpServer> silent_ = StartTestServer(
      [](const HttpRequest&, const HttpResponder& responder) {
        responder.CallAfter(std::chrono::hours(1), [responder] {});
      },
      {.stop_timeout = std::chrono::seconds(0)});
  const std::unique_ptr<HttpServer> running_ =
      StartTestServer([this](const HttpRequest&, const HttpResponder& responder) {
        ++answer_count_;
        responder.Send(MakeTextResponse(200, ""));
      });
  SourceSelector sources_{{"replica"}, {silent_->url(), running_->url()}, false};
  const std::unique_ptr<HttpClient> http_ = HttpClient::Create().value();
  TrackerClient client_{*http_, sources_, /*port=*/1, /*rack=*/"", [](auto) {}};
};

TEST_F(UnansweredAnnouncementTest, DemotesItsProxyWhileAnotherAnswers) {
  BeginFetch();
  EXPECT_TRUE(WaitUntil([&] { return !sources_.IsProxyHealthy(0); }));
  EXPECT_TRUE(sources_.IsProxyHealthy(1));
}

TEST_F(UnansweredAnnouncementTest, DoesNotDemoteAProxyThatRespondsToOtherRequests) {
  // This time is later than every announcement.
  sources_.ReportProxyResponse(0, GetMonotonicTime() + std::chrono::hours(1));
  BeginFetch();
  ASSERT_TRUE(WaitUntil([&] { return answer_count_ > 1 + kStallTime / kAnnouncementInterval; }));
  EXPECT_TRUE(sources_.IsProxyHealthy(0));
}

}  // namespace
}  // namespace zenith
