#include "replication/replica_machine.h"

#include "base/testing/status_matchers.h"

namespace zenith::replication {
namespace {

class ReplicaMachineTest : public testing::Test {
 protected:
  // Completes each write with `write_result`, and returns the answer to the offer of `epoch`.
  Status Offer(const Epoch& epoch, const Status& write_result = OkStatus()) {
    std::deque<Event> events = {OfferReceived{1, {.epoch = epoch, .admitted_instance = "own"}}};
    Status answer = InternalError("the offer has no answer");
    for (; !events.empty(); events.pop_front()) {
      for (const Action& action : HandleEvent(state_, events.front(), {}).actions) {
        if (std::holds_alternative<StoreRecord>(action))
          events.emplace_back(RecordStored{write_result});
        if (const auto* found = std::get_if<AnswerOffer>(&action)) answer = found->error;
      }
    }
    return answer;
  }

  std::optional<Epoch> GetReportedEpoch() const {
    NodeStatus status;
    AddStatus(state_, status);
    return status.epoch;
  }

  ReplicaState state_{{.instance = "own"}, {}};
  const Epoch epoch_{.id = 7, .first_revision = 1, .limit = 1000};
};

TEST_F(ReplicaMachineTest, RefusesRivalEpochAndHugeLimit) {
  ASSERT_OK(Offer(epoch_));
  ASSERT_OK(Offer({.id = 8, .limit = 2000, .replaceable_limit = 999}));
  EXPECT_THAT(Offer({.id = 8, .limit = kMaxEpochLimit, .replaceable_limit = 1000}),
              HasError(StatusCode::kInvalidArgument, "exceeds"));
  EXPECT_EQ(GetReportedEpoch(), epoch_);
}

TEST_F(ReplicaMachineTest, AcceptsADistantLimitAfterOneOfferPerMaximumIncrease) {
  ASSERT_OK(Offer(epoch_));
  for (const uint64_t id : {8, 9}) {
    const uint64_t limit = GetReportedEpoch()->limit + 3 * kMaxLimitIncrease;
    const Epoch distant{.id = id, .limit = limit, .replaceable_limit = limit};
    EXPECT_FALSE(Offer(distant).ok());
    EXPECT_FALSE(Offer(distant).ok());
    EXPECT_OK(Offer(distant));
    EXPECT_EQ(GetReportedEpoch(), distant);
  }
}

TEST_F(ReplicaMachineTest, AcknowledgesNoEpochThatItCannotStore) {
  EXPECT_THAT(Offer(epoch_, ResourceExhaustedError("disk full")),
              HasError(StatusCode::kResourceExhausted, "disk full"));
  EXPECT_EQ(GetReportedEpoch(), std::nullopt);
  EXPECT_FALSE(state_.admitted_urls);
}

TEST_F(ReplicaMachineTest, StoresItsAdmissionBeforeItAnswers) {
  const EpochOffer offer{.epoch = epoch_, .admitted_instance = "own"};
  HandleEvent(state_, OfferReceived{1, offer}, {});
  NodeStatus status;
  AddStatus(state_, status);
  EXPECT_TRUE(status.is_epoch_unverified);
  const Output output = HandleEvent(state_, RecordStored(), {});
  ASSERT_THAT(output.actions, testing::Contains(testing::VariantWith<AnswerOffer>(testing::_)));
  EXPECT_EQ(state_.core.stored_record.phase, SyncPhase::kVerified);
}

TEST_F(ReplicaMachineTest, IgnoresUnsignedAndReplayedHeartbeatsOnceAnOfferNamesAKey) {
  MonotonicTime now;
  const auto is_accepted = [&](const HeartbeatReceived& heartbeat) {
    now += 1s;
    HandleEvent(state_, heartbeat, {.now = now});
    return GetOriginSilence(state_, now) == 0s;
  };
  ASSERT_OK(Offer(epoch_));
  EXPECT_TRUE(is_accepted({epoch_.id}));  // As from an origin of 0.5.0.

  const PublicKey key = PrivateKey::Generate().public_key();
  HandleEvent(state_, OfferReceived{2, {.epoch = epoch_, .heartbeat_key = key}}, {.now = now});
  EXPECT_TRUE(is_accepted({epoch_.id, key, 5}));
  EXPECT_FALSE(is_accepted({epoch_.id}));
  EXPECT_FALSE(is_accepted({epoch_.id, key, 5}));
  EXPECT_FALSE(is_accepted({epoch_.id, PrivateKey::Generate().public_key(), 9}));
  EXPECT_TRUE(is_accepted({epoch_.id, key, 6}));
}

TEST_F(ReplicaMachineTest, ReplicaThatFollowsTheOriginThroughASiblingHasNotLostIt) {
  const std::string origin = "http://origin";
  const std::string sibling = "http://sibling";
  HandleEvent(state_, OfferReceived{1, {.epoch = epoch_, .replica_urls = {sibling}}}, {});
  MonotonicTime now;
  const auto has_lost_origin = [&](const ReplicaUrls& unreachable_urls, bool has_fresh_timestamp) {
    HandleEvent(state_,
                UpstreamsPolled{.urls = {origin, sibling},
                                .has_fresh_timestamp = has_fresh_timestamp,
                                .unreachable_urls = unreachable_urls},
                {.now = now});
    now += 1s;
    HandleEvent(state_, HeartbeatReceived{epoch_.id}, {.now = now});
    return GetOriginSilence(state_, now) > 0s;
  };
  state_.config.upstream_urls = {origin, sibling};
  EXPECT_TRUE(has_lost_origin({origin}, /*has_fresh_timestamp=*/false));
  EXPECT_FALSE(has_lost_origin({origin}, /*has_fresh_timestamp=*/true));
  state_.config.upstream_urls = {sibling};  // Only an offer has named `origin`.
  EXPECT_FALSE(has_lost_origin({origin}, /*has_fresh_timestamp=*/false));
  EXPECT_TRUE(has_lost_origin({origin, sibling}, /*has_fresh_timestamp=*/true));
}

TEST_F(ReplicaMachineTest, ReportsEachFollowedOriginUntilAnotherKeyNamesOne) {
  const auto follow = [&](const std::string& url, const PublicKey& signer) {
    HandleEvent(state_, OfferReceived{1, {.epoch = epoch_, .origin_url = url, .signer = signer}},
                {});
    HandleEvent(state_, RecordStored(), {});
    NodeStatus status;
    AddStatus(state_, status);
    return status.followed_origins;
  };
  const PublicKey stolen_key = PrivateKey::Generate().public_key();
  EXPECT_EQ(follow("http://thief", stolen_key).size(), 1);
  EXPECT_EQ(follow("", stolen_key).size(), 1);
  EXPECT_EQ(follow("http://standby", stolen_key).size(), 2);
  EXPECT_THAT(follow("http://origin", PrivateKey::Generate().public_key()),
              testing::ElementsAre(testing::Key("http://origin")));
}

}  // namespace
}  // namespace zenith::replication
