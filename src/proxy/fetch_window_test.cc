#include "proxy/fetch_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace zenith {
namespace {

using std::chrono::milliseconds;

constexpr uint64_t kSize = FetchWindow::kTypicalObjectBytes;

// Keeps the window full of hints on a simulated first-in-first-out link with a 100 ms round trip.
// Returns the final window in bandwidth-delay products.
double SimulateLink(double bytes_per_second) {
  struct Transfer {
    FetchWindow::Fetch fetch;
    MonotonicTime first_byte_time;
  };
  const auto transfer_time = Duration(static_cast<int64_t>(kSize * 1e9 / bytes_per_second));
  FetchWindow window(12);
  std::deque<Transfer> transfers;
  MonotonicTime now = GetMonotonicTime();
  MonotonicTime link_idle_time = now;
  for (int step = 0; step < 4000; ++step) {
    const MonotonicTime start_time =
        std::max(now, window.GetEarliestStartTime(MissPriority::kHint, {}));
    if (transfers.empty() || start_time < transfers.front().first_byte_time + transfer_time) {
      now = start_time;
      transfers.push_back(
          {window.RecordStart(kSize, {}, now), std::max(link_idle_time, now + milliseconds(100))});
      link_idle_time = transfers.back().first_byte_time + transfer_time;
      continue;
    }
    const auto [fetch, first_byte_time] = transfers.front();
    transfers.pop_front();
    now = first_byte_time + transfer_time;
    window.RecordDelivery(fetch, kSize, first_byte_time - fetch.start_time, now);
    window.RecordFinish(fetch);
    // Demand waits at most until a connection becomes idle.
    EXPECT_LE(window.GetEarliestStartTime(MissPriority::kDemand, now), now);
  }
  return static_cast<double>(window.window_bytes()) / (bytes_per_second / 10);
}

TEST(FetchWindowTest, FillsTheLinkWithAShortQueue) {
  EXPECT_NEAR(SimulateLink(30e6), 2.1, 0.9);
  for (const double bytes_per_second : {125e6, 1250e6}) {
    EXPECT_NEAR(SimulateLink(bytes_per_second), 1.4, 0.25) << bytes_per_second;
  }
}

TEST(FetchWindowTest, ASlowFetchOnAnEmptyPathDoesNotShrinkIt) {
  FetchWindow window(12);
  const MonotonicTime now = GetMonotonicTime();
  window.RecordDelivery(window.RecordStart(kSize, {}, now), kSize, milliseconds(100),
                        now + milliseconds(900));
  EXPECT_EQ(window.window_bytes(), FetchWindow::kInitialBytes);
}

TEST(FetchWindowTest, TinyHintsWaitForNoWarmConnection) {
  FetchWindow window(12);
  const MonotonicTime now = GetMonotonicTime();
  window.RecordDelivery({.start_time = now}, kSize, milliseconds(100), now + milliseconds(100));
  int fetch_count = 0;
  for (; window.GetEarliestStartTime(MissPriority::kHint, now, 1000) <= now + milliseconds(10);
       ++fetch_count) {
    window.RecordStart(1000, now, now);
  }
  EXPECT_EQ(fetch_count, 128);
}

void CompleteFetch(FetchWindow& window, Duration round_trip_time, MonotonicTime end_time) {
  const MonotonicTime start_time = end_time - round_trip_time;
  const FetchWindow::Fetch fetch = window.RecordStart(kSize, start_time, start_time);
  window.RecordDelivery(fetch, kSize, round_trip_time, end_time);
  window.RecordFinish(fetch);
}

TEST(FetchWindowTest, PacesHintsButNotASingleDemand) {
  FetchWindow window(12);
  const MonotonicTime now = GetMonotonicTime();
  CompleteFetch(window, milliseconds(100), now);
  window.RecordStart(kSize, now, now);
  EXPECT_GT(window.GetEarliestStartTime(MissPriority::kHint, now), now);
  EXPECT_LT(window.GetEarliestStartTime(MissPriority::kHint, now), now + milliseconds(20));
  EXPECT_LE(window.GetEarliestStartTime(MissPriority::kDemand, now), now);
}

TEST(FetchWindowTest, StalledFetchesDelayDemandByFourRoundTrips) {
  FetchWindow window(12);
  MonotonicTime now = GetMonotonicTime();
  CompleteFetch(window, milliseconds(100), now);
  for (int index = 0; index < 20; ++index) window.RecordStart(kSize, now, now);
  now += milliseconds(1000);
  EXPECT_EQ(window.GetEarliestStartTime(MissPriority::kDemand, now), now + milliseconds(400));
  EXPECT_EQ(window.GetEarliestStartTime(MissPriority::kHint, now), MonotonicTime::max());
}

TEST(FetchWindowTest, RecoversFromAnOverestimatedRoundTrip) {
  FetchWindow window(12);
  MonotonicTime now = GetMonotonicTime() + milliseconds(9000);
  CompleteFetch(window, milliseconds(9000), now);
  now += milliseconds(10);
  CompleteFetch(window, milliseconds(10), now);
  EXPECT_LE(window.GetEarliestStartTime(MissPriority::kHint, now), now + milliseconds(10));
}

}  // namespace
}  // namespace zenith
