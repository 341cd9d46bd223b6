#include "worker/read_health.h"

#include <gtest/gtest.h>

#include "test_main/test_clock.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

// Answers each fetch of an object at once, with `result`.
class ImmediateFetcher final : public Fetcher {
 public:
  std::shared_ptr<FetchCall> FetchObject(const ObjectRef& /*object*/, FetchPolicy /*policy*/,
                                         BytesCallback callback) override {
    ++fetch_count;
    callback(result);
    return nullptr;
  }
  std::shared_ptr<FetchCall> FetchBlocks(const ObjectRef& pack, std::vector<BlockRange> /*blocks*/,
                                         FetchPolicy policy, BytesCallback callback) override {
    return FetchObject(pack, policy, std::move(callback));
  }
  void FetchManifest(const ManifestRequest& /*request*/, ManifestCallback /*callback*/) override {}
  void SendHints(std::span<const ObjectPart> /*objects*/, HintPriority /*priority*/) override {}
  void SendRequest(HttpClientRequest /*request*/, HttpClient::Callback /*callback*/) override {}
  void Schedule(Duration /*delay*/, std::function<void()> /*task*/) override {}
  void Stop() override {}
  SourceSelector& sources() override { return selector_; }
  MonotonicTime GetLastMissTime() const override { return {}; }
  bool IsLinkSlow() const override { return false; }
  FetchStatistics GetStatistics() const override { return {}; }

  StatusOr<FetchedBytes> result = DataLossError("the object is corrupt");
  int fetch_count = 0;

 private:
  SourceSelector selector_{{"http://replica"}, {}, /*allow_direct=*/true};
};

TEST(ReadHealthTest, RetriesEveryTwoSecondsAndSoonerWhileItIsPolled) {
  ManualClock clock;
  ImmediateFetcher fetcher;
  ReadHealth health;
  health.RecordFailedFetch({ComputeHash("pack"), 4}, fetcher.result.status());
  health.RecordIoError();
  for (const int expected_fetch_count : {1, 1, 2}) {
    clock.Advance(1s);
    EXPECT_FALSE(health.CheckReads(fetcher).ok());
    EXPECT_EQ(fetcher.fetch_count, expected_fetch_count);
  }
  fetcher.result = FetchedBytes();
  for (const bool expects_recovery : {false, false, true}) {
    clock.Advance(100ms);
    EXPECT_EQ(health.CheckReads(fetcher).ok(), expects_recovery);
  }
}

}  // namespace
}  // namespace zenith
