#include "fetch/link_scheduler.h"

#include <gmock/gmock.h>

#include <future>
#include <map>

#include "base/buffer_pool.h"
#include "http/testing/test_server.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr uint64_t kPackBytes = 2 * kMiB;

class LinkEstimatorTest : public testing::Test {
 protected:
  LinkEstimatorTest() { estimator_.RecordTimeToFirstByte(100ms); }

  void AddSamples(int count, double bytes_per_second, bool has_loss = false, bool is_busy = true) {
    for (int index = 0; index < count; ++index) {
      now_ += 250ms;
      const double byte_count = bytes_per_second / 4;
      estimator_.RecordPeriod({250ms, is_busy ? 250ms : 20ms, static_cast<uint64_t>(byte_count),
                               has_loss, byte_count * ToSeconds(byte_delay_)},
                              now_);
    }
  }

  // Makes the link slow, and returns after how many latency-bound samples that has expired.
  int MeasureSlowLifetime() {
    byte_delay_ = 1s;
    AddSamples(20, 1e6, true);
    EXPECT_TRUE(estimator_.IsSlow());
    byte_delay_ = 110ms;
    int sample_count = 0;
    for (; estimator_.IsSlow() && sample_count < 1000; ++sample_count) AddSamples(1, 1e5);
    return sample_count;
  }

  MonotonicTime now_ = GetMonotonicTime();
  Duration byte_delay_ = 1s;
  LinkEstimator estimator_{16 * kMiB};
};

TEST_F(LinkEstimatorTest, NeitherFewRequestsNorSlowStartLowerTheRate) {
  const double initial_rate = estimator_.bytes_per_second();
  for (int pack = 0; pack < 5; ++pack) {
    for (const double rate : {2e5, 1.2e6, 7e6}) AddSamples(1, rate);
  }
  AddSamples(20, 1e5, false, false);
  EXPECT_EQ(estimator_.bytes_per_second(), initial_rate);
}

TEST_F(LinkEstimatorTest, SteadyRequestsThatTakeOneRoundTripDoNotLowerTheRate) {
  const double initial_rate = estimator_.bytes_per_second();
  byte_delay_ = 120ms;
  for (const bool has_loss : {false, true}) AddSamples(20, 2e6, has_loss);
  EXPECT_EQ(estimator_.bytes_per_second(), initial_rate);
}

TEST_F(LinkEstimatorTest, LossesInSeparateSlowStartsDoNotLowerTheRate) {
  const double initial_rate = estimator_.bytes_per_second();
  for (int use_count = 0; use_count < 3; ++use_count) {
    AddSamples(1, 2e5);
    AddSamples(1, 1.2e6, true);
    now_ += 45s;
  }
  EXPECT_EQ(estimator_.bytes_per_second(), initial_rate);
}

TEST_F(LinkEstimatorTest, WaitForAFirstByteDoesNotCompleteASampleOfAnEarlierUse) {
  const double initial_rate = estimator_.bytes_per_second();
  AddSamples(1, 1e6);
  AddSamples(1, 2e6, true);
  estimator_.RecordPeriod({200ms, 200ms, 1'000'000, true, 1e6}, now_ += 200ms);
  estimator_.RecordPeriod({.duration = 50ms}, now_ += 45s);
  EXPECT_EQ(estimator_.bytes_per_second(), initial_rate);
}

TEST_F(LinkEstimatorTest, SlowRateExpiresWithoutSaturationAndLaterEachTime) {
  const int first_lifetime = MeasureSlowLifetime();
  EXPECT_LE(first_lifetime, 16);
  EXPECT_GT(MeasureSlowLifetime(), first_lifetime);
  for (int count = 0; count < 10; ++count) EXPECT_LT(MeasureSlowLifetime(), 300);
  AddSamples(5, 1e8);
  EXPECT_EQ(MeasureSlowLifetime(), first_lifetime);
}

TEST_F(LinkEstimatorTest, ProbeOfASlowLinkKeepsItsWindowAndRateLimit) {
  MeasureSlowLifetime();
  EXPECT_FALSE(estimator_.IsSlow());
  EXPECT_LE(estimator_.GetWindowBytes(), 250'000);
  EXPECT_LT(estimator_.GetRateLimit(now_).value_or(1e9), 3e6);
  byte_delay_ = 1s;
  AddSamples(4, estimator_.bytes_per_second());
  EXPECT_TRUE(estimator_.IsSlow());
}

TEST_F(LinkEstimatorTest, ProbeLastsUntilRequestsFillTheLinkAndTheRateStopsRising) {
  MeasureSlowLifetime();
  AddSamples(50, 1e5);
  byte_delay_ = 1s;
  for (double rate = 1.5e6; rate < 1e8; rate *= 1.4) {
    AddSamples(1, rate);
    EXPECT_FALSE(estimator_.IsSlow()) << rate;
  }
}

TEST_F(LinkEstimatorTest, QueueingDelayIsNotTakenForTheRoundTrip) {
  for (int count = 0; count < 50; ++count) estimator_.RecordTimeToFirstByte(500ms);
  byte_delay_ = 600ms;
  AddSamples(20, 2.5e5, true);
  EXPECT_TRUE(estimator_.IsSlow());
}

TEST_F(LinkEstimatorTest, FollowsABusyLinkDownAndUp) {
  AddSamples(5, 1e6);
  EXPECT_TRUE(estimator_.IsSlow());
  EXPECT_EQ(estimator_.GetWindowBytes(), 250'000);
  AddSamples(2, 1e9);
  EXPECT_FALSE(estimator_.IsSlow());
  EXPECT_EQ(estimator_.GetWindowBytes(), 250'000'000);
}

TEST_F(LinkEstimatorTest, ALinkIsSlowOnlyIfAPackTakesOverThreeRoundTrips) {
  for (int count = 0; count < 20; ++count) {
    AddSamples(1, 7.5e6);
    EXPECT_FALSE(estimator_.IsSlow());
  }
  AddSamples(20, 6.5e6);
  EXPECT_TRUE(estimator_.IsSlow());
}

TEST_F(LinkEstimatorTest, OnlyLossSetsOrLowersTheRateLimit) {
  AddSamples(10, 1e6);
  EXPECT_EQ(estimator_.GetRateLimit(now_), std::nullopt);
  AddSamples(1, 1e6, true);
  EXPECT_EQ(estimator_.GetRateLimit(now_), 1.5e6);
  AddSamples(10, 5e5);
  EXPECT_GT(estimator_.GetRateLimit(now_), 1.5e6);
}

// Receives a steady 100 KB/s while it runs, unless its name starts with "stalled".
class FakeTransfer final : public LinkTransfer, public HttpCall {
 public:
  FakeTransfer(std::string name, std::vector<std::string>& events)
      : name_(std::move(name)), events_(events) {}

  void Start() override { events_.push_back(name_); }
  void SetSuspended(bool is_suspended) override {
    events_.push_back((is_suspended ? "suspend " : "resume ") + name_);
  }
  bool SuspendIfStalled() override {
    if (IsStalled()) SetSuspended(true);
    return IsStalled();
  }
  HttpCall* GetLeadingCall() const override { return IsStalled() ? nullptr : call_; }
  const HttpProgress& GetProgress() const override {
    progress_.body_bytes = (GetMonotonicTime() - creation_time_) / 10us;
    return progress_;
  }
  void Cancel() override {}
  void Suspend() override {}
  void Resume() override {}
  bool CheckPacketLoss() override { return false; }
  void LimitReceiveRate(double /*bytes_per_second*/) override {}
  void SetBodySize(uint64_t size_bytes) { progress_.body_size = size_bytes; }

 private:
  bool IsStalled() const { return name_.starts_with("stalled"); }

  const std::string name_;
  std::vector<std::string>& events_;
  HttpCall* const call_ = this;
  const MonotonicTime creation_time_ = GetMonotonicTime();
  mutable HttpProgress progress_{.time_to_first_byte = 1ms, .body_size = kGiB};
};

class LinkSchedulerTest : public testing::Test {
 protected:
  void TearDown() override { http_->Stop(); }

  // Returns the events so far.
  std::vector<std::string> RunOnLoop(const std::function<void()>& task) {
    const auto events = std::make_shared<std::promise<std::vector<std::string>>>();
    auto result = events->get_future();
    http_->Post([this, task, events] {
      task();
      http_->Post([this, events] { events->set_value(events_); });
    });
    return result.get();
  }

  FakeTransfer& GetTransfer(const std::string& name) {
    return transfers_.try_emplace(name, name, events_).first->second;
  }

  LinkScheduler& CreateScheduler(size_t max_active_transfers) {
    return scheduler_.emplace(*http_, kMiB, max_active_transfers);
  }

  const std::unique_ptr<HttpClient> http_ = HttpClient::Create().value();
  std::vector<std::string> events_;
  std::map<std::string, FakeTransfer> transfers_;
  std::optional<LinkScheduler> scheduler_;
};

TEST_F(LinkSchedulerTest, StartsByPriorityAndLetsWorkersTakeTurns) {
  LinkScheduler& scheduler = CreateScheduler(1);
  std::vector<std::string> events = RunOnLoop([&] {
    scheduler.Add(GetTransfer("background"), FetchPriority::kBackground, 3, kPackBytes);
    scheduler.Add(GetTransfer("hint"), FetchPriority::kSpeculative, 3, kPackBytes);
    for (const char* name : {"a1", "a2", "a3", "a4", "b1", "b2"}) {
      scheduler.Add(GetTransfer(name), FetchPriority::kDemand, name[0], kPackBytes);
    }
  });
  for (int index = 0; index < 8; ++index) {
    events = RunOnLoop([&] { scheduler.Remove(GetTransfer(events.back())); });
  }
  EXPECT_THAT(events, ElementsAre("a1", "a2", "b1", "a3", "b2", "a4", "hint", "background"));
}

TEST_F(LinkSchedulerTest, FewTransfersRunWhileResponsesUseAllTheirMemory) {
  SetResponseMemoryLimit(64 * kMiB);
  std::shared_ptr<char[]> unconsumed_responses = AllocateResponseBuffer(64 * kMiB);
  LinkScheduler& scheduler = scheduler_.emplace(*http_, 16 * kMiB, 64);
  RunOnLoop([&] {
    const auto add_transfer = [&](const std::string& name) {
      GetTransfer(name).SetBodySize(kPackBytes);
      scheduler.Add(GetTransfer(name), FetchPriority::kDemand, 0, kPackBytes);
    };
    for (const char* name : {"a", "b", "c", "d", "e"}) add_transfer(name);
    EXPECT_EQ(events_.size(), 4);
    unconsumed_responses.reset();
    add_transfer("f");
    EXPECT_EQ(events_.size(), 6);
  });
  SetResponseMemoryLimit(UINT64_MAX);
}

TEST_F(LinkSchedulerTest, DemandSuspendsSpeculationOnASlowLink) {
  LinkScheduler& scheduler = CreateScheduler(8);
  RunOnLoop(
      [&] { scheduler.Add(GetTransfer("hint"), FetchPriority::kSpeculative, 0, kPackBytes); });
  ASSERT_TRUE(WaitUntil([&] { return scheduler.estimator().IsSlow(); }));
  RunOnLoop([&] { scheduler.Add(GetTransfer("miss"), FetchPriority::kDemand, 0, kPackBytes); });
  RunOnLoop([&] { scheduler.Remove(GetTransfer("miss")); });
  ASSERT_TRUE(WaitUntil([&] { return RunOnLoop([] {}).size() == 4; }));
  EXPECT_THAT(RunOnLoop([] {}), ElementsAre("hint", "suspend hint", "miss", "resume hint"));
}

TEST_F(LinkSchedulerTest, DemandDisplacesTheNewerHalfOfStalledTransfers) {
  LinkScheduler& scheduler = CreateScheduler(2);
  RunOnLoop([&] {
    for (const char* name : {"stalled1", "stalled2", "hit1", "hit2"})
      scheduler.Add(GetTransfer(name), FetchPriority::kDemand, 0, kPackBytes);
  });
  EXPECT_THAT(RunOnLoop([] {}), ElementsAre("stalled1", "stalled2", "suspend stalled2", "hit1"));
  RunOnLoop([&] {
    events_.clear();
    for (const char* name : {"hit2", "hit1"}) scheduler.Remove(GetTransfer(name));
  });
  ASSERT_TRUE(WaitUntil([&] { return !RunOnLoop([] {}).empty(); }));
  EXPECT_THAT(RunOnLoop([] {}), ElementsAre("resume stalled2"));
}

}  // namespace
}  // namespace zenith
