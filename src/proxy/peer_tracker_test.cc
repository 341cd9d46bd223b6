#include "proxy/peer_tracker.h"

#include <gmock/gmock.h>

#include <map>

namespace zenith {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class PeerTrackerTest : public testing::Test {
 protected:
  std::vector<std::string> Announce(const std::string& address, ByteRange range) {
    return tracker_.Announce(pack_, range, address, now_).peer_addresses;
  }

  PeerTracker tracker_;
  ObjectRef pack_{ComputeHash("pack"), 256'000};
  MonotonicTime now_ = GetMonotonicTime();
};

TEST_F(PeerTrackerTest, NamesOnlyOtherRecentHoldersOfTheRangeBestFirst) {
  EXPECT_THAT(Announce("a", {0, 10'000}), IsEmpty());
  EXPECT_THAT(Announce("a", {0, 10'000}), IsEmpty());
  EXPECT_THAT(Announce("b", {10'000, 40'000}), IsEmpty());
  EXPECT_THAT(Announce("c", {0, 256'000}), ElementsAre("b", "a"));
  EXPECT_THAT(Announce("d", {20'000, 1}), UnorderedElementsAre("b", "c"));
  now_ += std::chrono::hours(1);
  EXPECT_THAT(Announce("e", {0, 256'000}), IsEmpty());
}

TEST_F(PeerTrackerTest, SpreadsAStormOverItsWorkers) {
  std::map<std::string, int> upload_counts;
  for (int worker = 0; worker < 5000; ++worker) {
    now_ += std::chrono::milliseconds(12);
    const std::vector<std::string> peers = Announce(std::to_string(worker), {0, 256'000});
    ASSERT_EQ(peers.empty(), worker == 0);
    if (worker < 2) continue;
    EXPECT_LE(++upload_counts[peers[1]], 16);
    if (worker > 200) {
      EXPECT_LT(std::stoi(peers.front()), worker - 160) << "the first choice has not settled";
    }
  }
}

}  // namespace
}  // namespace zenith
