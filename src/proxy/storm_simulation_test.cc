// Storms of the production scheduler and tracker. All times are simulated.
#include <gtest/gtest.h>

#include "proxy/testing/storm_model.h"

namespace zenith::simulation {
namespace {

// A job needs 1.7 s of one proxy's link.
constexpr StormOptions kSaturatedSite{
    .worker_count = 32, .proxy_count = 1, .proxy_mbit = 200, .job_mb = 40, .variant_count = 1};

double GetSlowestTime(const StormOptions& options) {
  return SimulateStorm(options).start_times_s.back();
}

double GetLoneTime(StormOptions options) {
  options.worker_count = 1;
  return GetSlowestTime(options);
}

class StormSimulationTest : public testing::TestWithParam<uint32_t> {
 protected:
  StormSimulationTest() { options_.seed = GetParam(); }

  StormOptions options_ = kSaturatedSite;
};

TEST_P(StormSimulationTest, ASaturatedProxySendsEachBlockAboutOnce) {
  options_.arrival_window_s = GetParam() % 2;
  const StormResult result = SimulateStorm(options_);
  EXPECT_LE(result.proxy_bytes, 1.5 * result.distinct_bytes);
  EXPECT_LE(result.start_times_s.back(), 1.5 * GetLoneTime(options_));
  EXPECT_EQ(SimulateStorm(options_).start_times_s, result.start_times_s);
}

TEST_P(StormSimulationTest, FewBytesLeaveARackAndConnectionsAreBounded) {
  options_.worker_count = 120;
  options_.proxy_mbit = 2000;
  const StormResult result = SimulateStorm(options_);
  EXPECT_LE(result.far_peer_bytes, 0.2 * result.peer_bytes);
  EXPECT_LE(result.max_proxy_request_count, 3 * options_.worker_count);
}

TEST_P(StormSimulationTest, AFaultCostsAtMostTwoSeconds) {
  options_.proxy_count = 2;
  options_.proxy_mbit /= 2;
  const double time_s = GetSlowestTime(options_);
  for (const Fault fault :
       {Fault::kKillWorkers, Fault::kPauseWorkers, Fault::kKillProxy, Fault::kPauseProxy}) {
    options_.fault = fault;
    // The remaining proxy needs up to `time_s` more for the other's half.
    const bool is_proxy_fault = fault == Fault::kKillProxy || fault == Fault::kPauseProxy;
    EXPECT_LE(GetSlowestTime(options_), (is_proxy_fault ? 2 : 1) * time_s + 2)
        << static_cast<int>(fault);
  }
}

TEST_P(StormSimulationTest, ClaimsCostNothingAtIdleProxiesOrWithoutPeers) {
  for (const auto& [worker_count, fault] :
       {std::pair(1, Fault::kNone), {6, Fault::kNone}, {6, Fault::kBlockPeerPorts}}) {
    StormOptions options{.worker_count = worker_count,
                         .arrival_window_s = 0.1,
                         .job_mb = 400,
                         .fault = fault,
                         .seed = GetParam()};
    const double time_s = GetSlowestTime(options);
    options.design = Design::kNoClaims;
    EXPECT_LE(time_s, 1.03 * GetSlowestTime(options)) << worker_count;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StormSimulationTest, testing::Range(1U, 4U));

}  // namespace
}  // namespace zenith::simulation
