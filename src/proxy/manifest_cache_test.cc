#include "format/manifest.h"
#include "proxy/testing/proxy_fixture.h"

namespace zenith {
namespace {

class ManifestCacheTest : public ProxyFixture {
 protected:
  static constexpr uint64_t kLifetimeSeconds = 3600;

  // The counts of requests include the one with which the proxy starts.
  void SetUp() override {
    ProxyFixture::SetUp();
    ASSERT_TRUE(WaitUntil([&] { return first_.CountRequests(path_) == 1; }));
  }

  std::string MakeManifest(uint64_t revision, const std::string& name = "test") const {
    const ObjectRef object = MakeObjectRef("object");
    return EncodeManifest({name, revision, object, 0, kLifetimeSeconds, object, 1, object}, key_);
  }

  void Publish(uint64_t revision, uint64_t age_seconds = 0) {
    first_.SetResponse(path_, {200, MakeHeaders("Age", std::to_string(age_seconds)),
                               HttpBody::FromString(MakeManifest(revision))});
  }

  void StartPolling(uint64_t revision) {
    Publish(revision);
    ASSERT_EQ(Get(url_).body, MakeManifest(revision));
    ASSERT_TRUE(WaitUntil([&] { return first_.CountHeldRequests(path_) == 1; }));
  }

  void FetchFromSecondUpstream(const std::string& manifest) {
    second_.SetResponse(path_, {200, {}, HttpBody::FromString(manifest)});
    ASSERT_EQ(Get(second_.url() + path_).body, manifest);
  }

  const PrivateKey key_ = PrivateKey::Generate();
  const std::string path_{kManifestUrlPath};
  const std::string url_ = first_.url() + path_;
};

TEST_F(ManifestCacheTest, AnswersFromMemoryAndFollowsTheUpstreamByLongPoll) {
  StartPolling(1);
  for (int index = 0; index < 50; ++index) EXPECT_EQ(Get(url_).body, MakeManifest(1));
  EXPECT_EQ(first_.CountRequests(path_), 3);
  Publish(2);
  EXPECT_TRUE(WaitUntil([&] { return Get(url_).body == MakeManifest(2); }));
  EXPECT_EQ(Get(second_.url() + path_).status, 404);
}

TEST_F(ManifestCacheTest, FollowsTheManifestAndTheRootCatalogWithoutAnyRequest) {
  Publish(1);
  RestartProxy();
  ASSERT_TRUE(WaitUntil([&] { return first_.CountHeldRequests(path_) == 1; }));
  const std::string root_path = first_.AddObject("root");
  const std::string manifest =
      EncodeManifest({"test", 2, MakeObjectRef("root"), 0, kLifetimeSeconds, MakeObjectRef("keys"),
                      1, MakeObjectRef("index")},
                     key_);
  first_.SetResponse(path_, {200, {}, HttpBody::FromString(manifest)});
  ASSERT_TRUE(WaitUntil([&] { return first_.CountRequests(root_path) == 1; }));
  EXPECT_EQ(Get(url_).body, manifest);
  EXPECT_EQ(Get(first_.url() + root_path).body, "root");
  EXPECT_EQ(first_.CountRequests(root_path), 1);
}

TEST_F(ManifestCacheTest, ResumesPollingAfterAnOutageWithoutAnyRequest) {
  StartPolling(1);
  first_.SetResponse(path_, MakeTextResponse(503, "catching up"));
  Publish(2);
  EXPECT_TRUE(WaitUntil([&] { return first_.CountHeldRequests(path_) == 1; }));
}

TEST_F(ManifestCacheTest, FollowsARepositoryBelowAnAllowedUrlAgainAfterARestart) {
  const std::string path = "/repository" + path_;
  first_.SetResponse(path, {200, {}, HttpBody::FromString(MakeManifest(1))});
  ASSERT_EQ(Get(first_.url() + path).status, 200);
  ASSERT_TRUE(WaitUntil([&] { return first_.CountHeldRequests(path) == 1; }));
  RestartProxy();
  EXPECT_TRUE(WaitUntil([&] { return first_.CountHeldRequests(path) == 2; }));
}

TEST_F(ManifestCacheTest, StopsFollowingARepositoryThatIsNoLongerAllowed) {
  const std::string path = "/repository" + path_;
  for (FakeUpstream* upstream : {&first_, &second_}) {
    upstream->SetResponse(path, {200, {}, HttpBody::FromString(MakeManifest(1))});
    ASSERT_EQ(Get(upstream->url() + path).status, 200);
    ASSERT_TRUE(WaitUntil([&] { return upstream->CountHeldRequests(path) == 1; }));
  }
  const size_t request_count = second_.CountRequests(path);
  options_.allowed_upstreams.pop_back();
  RestartProxy();
  ASSERT_TRUE(WaitUntil([&] { return first_.CountHeldRequests(path) == 2; }));
  EXPECT_EQ(second_.CountRequests(path), request_count);
}

TEST_F(ManifestCacheTest, HoldsAWorkersLongPollUntilANewRevisionOrItsTimeout) {
  StartPolling(1);
  auto waiting = StartRequest({.url = url_ + "?after=1&wait=60"});
  EXPECT_EQ(Get(url_ + "?after=0&wait=60").body, MakeManifest(1));
  EXPECT_EQ(Get(url_ + "?after=1&wait=1").body, MakeManifest(1));
  Publish(2);
  EXPECT_EQ(waiting.get().body, MakeManifest(2));
}

TEST_F(ManifestCacheTest, AddsToTheUpstreamsAgeAndRefetchesAnExpiredCopy) {
  Publish(1, kLifetimeSeconds);
  EXPECT_GE(Get(url_).headers.GetNumber("Age"), kLifetimeSeconds);
  ASSERT_TRUE(WaitUntil([&] { return first_.CountHeldRequests(path_) == 1; }));
  Get(url_);
  EXPECT_EQ(first_.CountRequests(path_), 4);
}

TEST_F(ManifestCacheTest, NoCacheReachesTheUpstream) {
  StartPolling(1);
  EXPECT_EQ(Get(url_, MakeHeaders("Cache-Control", "no-cache")).body, MakeManifest(1));
  EXPECT_EQ(first_.CountRequests(path_), 4);
}

TEST_F(ManifestCacheTest, ReportsAFailedUpstreamUnlessStaleIsAcceptedAndThenRecovers) {
  StartPolling(5);
  first_.SetResponse(path_, MakeTextResponse(503, "catching up"));
  EXPECT_TRUE(WaitUntil([&] { return Get(url_).status == 502; }));
  EXPECT_EQ(Get(url_, MakeHeaders("Cache-Control", "max-stale")).body, MakeManifest(5));
  Publish(3);
  EXPECT_EQ(Get(url_).body, MakeManifest(3));
}

TEST_F(ManifestCacheTest, FailsAWorkersLongPollIfTheUpstreamIsUnresponsive) {
  StartPolling(1);
  first_.HoldRequests(path_);
  FetchFromSecondUpstream(MakeManifest(2, "unrelated"));
  EXPECT_EQ(Get(url_ + "?after=1&wait=20").status, 504);
}

TEST_F(ManifestCacheTest, ReleasesLongPollsOfAUnresponsiveUpstreamIfAnotherHasANewerRevision) {
  StartPolling(1);
  first_.HoldRequests(path_);
  auto waiting = StartRequest({.url = url_ + "?after=1&wait=60"});
  FetchFromSecondUpstream(MakeManifest(2));
  EXPECT_EQ(waiting.get().body, MakeManifest(1));
  EXPECT_EQ(Get(url_ + "?after=1&wait=60").body, MakeManifest(1));
}

TEST_F(ManifestCacheTest, PassesOnAManifestThatItCannotDecodeButDoesNotKeepIt) {
  first_.SetResponse(path_, MakeTextResponse(200, "a later format"));
  EXPECT_EQ(Get(url_).body, "a later format\n");
  Publish(1);
  EXPECT_TRUE(WaitUntil([&] { return Get(url_).body == MakeManifest(1); }));
}

}  // namespace
}  // namespace zenith
