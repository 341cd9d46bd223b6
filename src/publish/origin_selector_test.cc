#include "publish/origin_selector.h"

#include <gtest/gtest.h>

#include <future>

#include "http/server.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

class FakeServer {
 public:
  explicit FakeServer(Duration delay = {}) : delay_(delay) {
    HttpServerOptions options;
    options.listen_address = {"127.0.0.1", 0};
    server_ =
        HttpServer::Start(options, [this](const HttpRequest&, const HttpResponder& responder) {
          const MutexLock lock(mutex_);
          std::this_thread::sleep_for(delay_);
          responder.Send(MakeJsonResponse(200, status_));
        }).value();
  }

  void BecomeOrigin(uint64_t first_revision, uint64_t limit, bool has_quorum = true) {
    const MutexLock lock(mutex_);
    status_ =
        fmt::format(R"({{"role":"origin","problem":"","epoch":{{"first_revision":{},"limit":{}}},)"
                    R"("replicas":[{{"revision":{},"problem":""}}]}})",
                    first_revision, limit, has_quorum ? "1" : "null");
  }

  std::string url() const { return server_->url(); }

 private:
  const Duration delay_;
  Mutex mutex_;
  std::string status_ ABSL_GUARDED_BY(mutex_) =
      R"({"role":"standby","problem":"waiting","epoch":null})";
  std::unique_ptr<HttpServer> server_;
};

void WaitForSelection(const OriginSelector& selector, const std::string& url) {
  for (auto selection = selector.GetSelection(); selection.url != url;
       selection = selector.GetSelection()) {
    std::promise<void> stopped;
    const std::stop_callback on_stop(selection.stop_token, [&] { stopped.set_value(); });
    ASSERT_EQ(stopped.get_future().wait_for(std::chrono::minutes(2)), std::future_status::ready);
  }
}

TEST(OriginSelectorTest, FollowsTheSuccessorOfAnOriginThatHasOutbidIt) {
  FakeServer standby;
  FakeServer origin;
  origin.BecomeOrigin(1, 2002);
  const auto selector = OriginSelector::Create(standby.url() + "," + origin.url(), {}).value();
  WaitForSelection(*selector, origin.url());
  const std::stop_token first_token = selector->GetSelection().stop_token;
  standby.BecomeOrigin(1002, 2001);
  WaitForSelection(*selector, standby.url());
  EXPECT_NE(selector->GetSelection().stop_token, first_token);
}

TEST(OriginSelectorTest, WaitsForALateSuccessorOfAnOriginThatMayBeReplaced) {
  FakeServer origin;
  FakeServer successor(2 * publish_tuning::kLateOriginStatusTimeout);
  const std::string urls = origin.url() + "," + successor.url();
  origin.BecomeOrigin(1, 1001, /*has_quorum=*/false);
  successor.BecomeOrigin(1002, 2001);
  const auto selector = OriginSelector::Create(urls, {}).value();
  EXPECT_EQ(selector->GetSelection().url, successor.url());
  origin.BecomeOrigin(1, 1001);
  EXPECT_EQ(
      OriginSelector::Create(urls, {}, selector->GetHighestRank()).value()->GetSelection().url,
      successor.url());
}

TEST(OriginSelectorTest, NormalizesTheListAndRefusesAnEmptyUrl) {
  EXPECT_EQ(ParseOriginUrls("a:8000/, http://b ,http://a:8000").value(),
            (std::vector<std::string>{"http://a:8000", "http://b"}));
  EXPECT_FALSE(ParseOriginUrls("a:8000,,b:8000").ok());
  EXPECT_FALSE(ParseOriginUrls("").ok());
}

}  // namespace
}  // namespace zenith
