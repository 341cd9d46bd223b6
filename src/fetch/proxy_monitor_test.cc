#include "fetch/proxy_monitor.h"

#include <atomic>

#include "base/testing/status_matchers.h"
#include "base/testing/wait_until.h"
#include "http/protocol.h"
#include "http/testing/test_server.h"

namespace zenith {
namespace {

TEST(ProxyMonitorTest, RequestsNoObjectFromABackupWhileAPrimaryIsHealthy) {
  constexpr int kBackup = 1;
  std::atomic<int> object_request_count = 0;
  const auto backup =
      StartTestServer([&](const HttpRequest& request, const HttpResponder& responder) {
        const bool is_object = request.path != kManifestUrlPath;
        if (is_object) ++object_request_count;
        responder.Send(MakeTextResponse(is_object ? 404 : 200, ""));
      });
  SourceSelector selector({backup->url()}, {"primary"}, false, {backup->url()});
  selector.ReportProxyFailure(kBackup, UnavailableError("stalled"), MonotonicTime());
  const FetcherOptions options;
  FetchCounters counters;
  RouteContext context{options, selector, counters, GetMonotonicTime, nullptr};
  context.SetFailedRequest(
      kBackup,
      {.url_path = MakeObjectUrlPath(Hash()), .max_bytes = kKiB, .timeout = options.timeout});
  ASSERT_OK_AND_ASSIGN(const auto http, HttpClient::Create());
  ResponseVerifier verifier(*http, /*max_threads=*/1);
  ProxyMonitor monitor(*http, context, verifier);
  http->Post([&] { monitor.ProbeFailedProxies(); });
  EXPECT_TRUE(WaitUntil([&] { return selector.IsProxyHealthy(kBackup); }));
  http->Stop();
  EXPECT_EQ(object_request_count, 0);
}

}  // namespace
}  // namespace zenith
