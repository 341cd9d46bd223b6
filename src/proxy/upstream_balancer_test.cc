#include "format/manifest.h"
#include "proxy/fetch_window.h"
#include "proxy/testing/proxy_fixture.h"
#include "proxy/tuning.h"

namespace zenith {
namespace {

// Requests name `first_`. It counts as farther than `second_`, whatever the machine's load.
class UpstreamBalancerTest : public ProxyFixture {
 protected:
  static constexpr int kPackCount = 40;

  void SetUp() override {
    first_.HoldRequests(manifest_path_);
    second_.SetResponse(manifest_path_, MakeManifestResponse(1));
    RestartProxy();
    ASSERT_TRUE(WaitUntil([&] { return first_.CountHeldRequests(manifest_path_) > 0; }));
    for (int index = 0; index < kPackCount; ++index) {
      contents_.push_back(std::to_string(index) + std::string(200'000, 'x'));
    }
  }

  HttpResponse MakeManifestResponse(uint64_t revision, const char* key_list = "keys") const {
    const ObjectRef object = MakeObjectRef(key_list);
    return {200,
            {},
            HttpBody::FromString(
                EncodeManifest({"test", revision, object, 0, 3600, object, 1, object}, key_))};
  }

  // A worker asks both upstreams, and `first_` answers after `second_`.
  void PollManifests(uint64_t first_revision = 1, const char* first_key_list = "keys") {
    ASSERT_EQ(Get(second_.url() + manifest_path_).status, 200);
    first_.SetResponse(manifest_path_, MakeManifestResponse(first_revision, first_key_list));
    // The long poll shows that the held request has set the latency.
    ASSERT_TRUE(WaitUntil([&] { return first_.CountHeldRequests(manifest_path_) > 0; }));
    ASSERT_EQ(Get(first_.url() + manifest_path_).status, 200);
  }

  void AddPacks(FakeUpstream& upstream) {
    for (const std::string& content : contents_) upstream.AddObject(content);
  }

  void HoldPacks(FakeUpstream& upstream) {
    for (const std::string& content : contents_) upstream.HoldRequests(GetPath(content));
  }

  static std::string GetPath(const std::string& content) {
    return MakeObjectUrlPath(ComputeHash(content));
  }

  // Calls `on_started` while the requests are in flight.
  void FetchPacks(
      bool is_speculative, const std::function<void()>& on_started = [] {}) {
    std::vector<std::future<HttpClientResponse>> responses;
    for (const std::string& content : contents_) {
      HttpClientRequest request{.url = first_.url() + GetPath(content)};
      AddFetchHeader({content.size(), 1, is_speculative, true}, request.headers);
      request.on_interim_response = [](const auto&...) {};  // Allows any number of them.
      responses.push_back(StartRequest(std::move(request)));
    }
    on_started();
    for (size_t index = 0; index < contents_.size(); ++index) {
      EXPECT_TRUE(responses[index].get().body == contents_[index]) << index;
    }
  }

  size_t CountPackRequests(FakeUpstream& upstream) {
    size_t count = 0;
    for (const std::string& content : contents_) count += upstream.CountRequests(GetPath(content));
    return count;
  }

  const PrivateKey key_ = PrivateKey::Generate();
  const std::string manifest_path_{kManifestUrlPath};
  std::vector<std::string> contents_;
};

TEST_F(UpstreamBalancerTest, SpreadsSpeculativeFetches) {
  PollManifests();
  for (FakeUpstream* upstream : {&first_, &second_}) AddPacks(*upstream);
  FetchPacks(/*is_speculative=*/true);
  EXPECT_GT(CountPackRequests(first_), 0);
  EXPECT_GT(CountPackRequests(second_), 0);
  EXPECT_EQ(CountPackRequests(first_) + CountPackRequests(second_), kPackCount);
}

TEST_F(UpstreamBalancerTest, DemandStaysWithTheNamedUpstream) {
  PollManifests();
  AddPacks(first_);
  FetchPacks(/*is_speculative=*/false);
  EXPECT_EQ(CountPackRequests(second_), 0);
}

TEST_F(UpstreamBalancerTest, UsesNoUpstreamWithAnOlderRevision) {
  PollManifests(/*first_revision=*/2);
  AddPacks(first_);
  FetchPacks(/*is_speculative=*/true);
  EXPECT_EQ(CountPackRequests(second_), 0);
}

TEST_F(UpstreamBalancerTest, UsesNoUpstreamOfAnotherRepository) {
  PollManifests(/*first_revision=*/1, "other keys");
  AddPacks(first_);
  FetchPacks(/*is_speculative=*/true);
  EXPECT_EQ(CountPackRequests(second_), 0);
}

TEST_F(UpstreamBalancerTest, UsesNoUpstreamThatNoWorkerPolls) {
  first_.SetResponse(manifest_path_, MakeManifestResponse(1));
  ASSERT_EQ(Get(first_.url() + manifest_path_).status, 200);
  ASSERT_TRUE(WaitUntil([&] { return second_.CountHeldRequests(manifest_path_) > 0; }));
  AddPacks(first_);
  FetchPacks(/*is_speculative=*/true);
  EXPECT_EQ(CountPackRequests(second_), 0);
}

TEST_F(UpstreamBalancerTest, AnAlternativeThatLacksThePacksFailsNoRequest) {
  PollManifests();
  AddPacks(first_);
  FetchPacks(/*is_speculative=*/true);
  EXPECT_GT(CountPackRequests(second_), 0);
}

TEST_F(UpstreamBalancerTest, FetchesLeaveTheNamedUpstreamIfAnotherIsMuchFaster) {
  // `second_` lags until all fetches have begun. One that began there would move to `first_` if the
  // machine delayed it by kMinRebalancingAge.
  PollManifests(/*first_revision=*/2);
  contents_.resize(FetchWindow::kInitialBytes / proxy_tuning::kMinReservedBytes / 2);
  HoldPacks(first_);
  AddPacks(second_);
  const std::string measured_path = second_.AddObject(contents_.front() + "measured");
  ASSERT_EQ(Get(second_.url() + measured_path).status, 200);
  FetchPacks(/*is_speculative=*/true, [&] {
    EXPECT_TRUE(WaitUntil([&] {
      return std::ranges::all_of(contents_, [&](const std::string& content) {
        return first_.CountRequests(GetPath(content)) > 0;
      });
    }));
    EXPECT_TRUE(WaitUntil([&] { return second_.CountHeldRequests(manifest_path_) > 0; }));
    second_.SetResponse(manifest_path_, MakeManifestResponse(2));
  });
  EXPECT_EQ(CountPackRequests(second_), contents_.size());
}

TEST_F(UpstreamBalancerTest, NoFetchMovesToAnUpstreamThatHasDeliveredNoneOfItsOwn) {
  PollManifests();
  for (FakeUpstream* upstream : {&first_, &second_}) HoldPacks(*upstream);
  const std::string stalled_content = contents_.back();
  HttpClientRequest request{.url = second_.url() + GetPath(stalled_content)};
  AddFetchHeader({stalled_content.size(), 1}, request.headers);
  auto stalled_response = StartRequest(std::move(request));
  ASSERT_TRUE(WaitUntil([&] { return second_.CountRequests(GetPath(stalled_content)) > 0; }));
  contents_.resize(1);
  FetchPacks(/*is_speculative=*/true, [&] {
    EXPECT_TRUE(WaitUntil([&] { return CountPackRequests(first_) > 0; }));
    std::this_thread::sleep_for(2 * proxy_tuning::kMinRebalancingAge);
    EXPECT_EQ(CountPackRequests(second_), 0);
    for (FakeUpstream* upstream : {&first_, &second_}) AddPacks(*upstream);
  });
  second_.AddObject(stalled_content);
  EXPECT_TRUE(stalled_response.get().body == stalled_content);
}

TEST_F(UpstreamBalancerTest, AStalledAlternativeIsOvertakenAndLeft) {
  PollManifests();
  AddPacks(first_);
  HoldPacks(second_);
  FetchPacks(/*is_speculative=*/true);
  EXPECT_GT(CountPackRequests(second_), 0);
  for (std::string& content : contents_) content += "later";
  AddPacks(first_);
  FetchPacks(/*is_speculative=*/true);
  EXPECT_EQ(CountPackRequests(second_), 0);
}

}  // namespace
}  // namespace zenith
