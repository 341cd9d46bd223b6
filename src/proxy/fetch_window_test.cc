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
  FetchWindow window;
  std::deque<Transfer> transfers;
  MonotonicTime now = GetMonotonicTime();
  MonotonicTime link_idle_time = now;
  for (int step = 0; step < 2000; ++step) {
    while (window.HasCapacity(MissPriority::kHint)) {
      transfers.push_back(
          {window.RecordStart(kSize, now), std::max(link_idle_time, now + milliseconds(100))});
      link_idle_time = transfers.back().first_byte_time + transfer_time;
    }
    EXPECT_TRUE(window.HasCapacity(MissPriority::kDemand));
    const auto [fetch, first_byte_time] = transfers.front();
    transfers.pop_front();
    now = first_byte_time + transfer_time;
    window.RecordDelivery(fetch, kSize, first_byte_time - fetch.start_time, now);
    window.RecordFinish(fetch);
  }
  return static_cast<double>(window.window_bytes()) / (bytes_per_second / 10);
}

TEST(FetchWindowTest, FillsTheLinkWithAShortQueue) {
  for (const double bytes_per_second : {30e6, 125e6, 1250e6}) {
    EXPECT_NEAR(SimulateLink(bytes_per_second), 2.1, 0.9) << bytes_per_second;
  }
}

TEST(FetchWindowTest, ASlowFetchOnAnEmptyPathDoesNotShrinkIt) {
  FetchWindow window;
  const MonotonicTime now = GetMonotonicTime();
  window.RecordDelivery(window.RecordStart(kSize, now), kSize, milliseconds(100),
                        now + milliseconds(900));
  EXPECT_EQ(window.window_bytes(), FetchWindow::kInitialBytes);
}

}  // namespace
}  // namespace zenith
