#include "fetch/peer_announcer.h"

#include <atomic>

#include "base/testing/status_matchers.h"
#include "base/testing/wait_until.h"
#include "http/testing/test_server.h"

namespace zenith {
namespace {

TEST(PeerAnnouncerTest, SendsNoAnnouncementToABackupProxy) {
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
  PeerAnnouncer announcer(*http, sources, /*port=*/1, [](const std::string&) {});
  announcer.BeginFetch(Hash());
  EXPECT_TRUE(WaitUntil([&] { return primary_count >= 2; }));
  http->Stop();
  EXPECT_EQ(backup_count, 0);
}

}  // namespace
}  // namespace zenith
