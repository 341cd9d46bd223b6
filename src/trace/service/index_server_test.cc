#include "trace/service/index_server.h"

#include <gtest/gtest.h>

#include <future>

#include "trace/service/index_follower.h"
#include "trace/service/index_page.h"

namespace zenith {
namespace {

class TraceIndexServerTest : public testing::Test {
 protected:
  void AddReleases(int begin, int end, const std::string& prefix = "") {
    for (int number = begin; number < end; ++number) {
      const std::string release = prefix + std::to_string(number);
      index_.releases[release] = {release, MakeObjectRef(release)};
    }
    ++index_.version;
    index_server_.SetIndex(index_);
  }

  TraceIndex FetchEntries(const std::string& query) {
    return *DecodeTraceIndex(*client_->FetchBody({.url = server_->url() + "/traces" + query}));
  }

  IndexPage FetchPage(const std::string& directory) {
    const auto response = client_->Send({.url = server_->url() + MakePageUrlPath(directory)});
    return DecodeIndexPage(directory, *response).value();
  }

  VersionedIndex index_;
  TraceIndexServer index_server_;
  const std::unique_ptr<HttpServer> server_ = *HttpServer::Start(
      {.thread_count = 1}, std::bind_front(&TraceIndexServer::HandleRequest, &index_server_));
  const std::unique_ptr<HttpClient> client_ = *HttpClient::Create();
};

TEST_F(TraceIndexServerTest, SendsOnlyTheChangesSinceAKnownVersion) {
  AddReleases(0, 3000);
  AddReleases(3000, 3001);
  AddReleases(3001, 3003);
  EXPECT_EQ(FetchEntries("").size(), 3003);
  EXPECT_EQ(FetchEntries("?after=1&wait=60").size(), 3);
  EXPECT_EQ(FetchEntries("?after=3&wait=0").size(), 0);
  EXPECT_EQ(FetchEntries("?after=99&wait=60").size(), 3003);
}

TEST_F(TraceIndexServerTest, ASmallIndexIsOnePage) {
  AddReleases(0, kMaxPageReleases, "sw/");
  const IndexPage page = FetchPage("sw/7/lib");
  EXPECT_EQ(page.releases, index_.releases);
  EXPECT_TRUE(page.CoversDirectory("other"));
}

TEST_F(TraceIndexServerTest, APageHasTheLargestSubtreeThatFitsAndTheReleasesAboveIt) {
  index_.releases["spack"] = {"spack", MakeObjectRef("tree")};
  AddReleases(0, 3000, "spack/gcc/");
  AddReleases(0, 5, "a&b c/v");
  const IndexPage package = FetchPage("spack/gcc/70/lib");
  EXPECT_EQ(package.scope, "spack/gcc/70");
  EXPECT_EQ(package.releases.size(), 2);
  EXPECT_TRUE(package.CoversDirectory("spack/gcc/70/bin"));
  EXPECT_FALSE(package.CoversDirectory("spack/gcc/700"));
  EXPECT_TRUE(package.IsPackageTree("spack"));
  EXPECT_FALSE(package.IsPackageTree("spack/gcc/70"));

  const IndexPage tree = FetchPage("spack/gcc");
  EXPECT_EQ(tree.releases.size(), 1);
  EXPECT_TRUE(tree.CoversDirectory("spack/gcc"));
  EXPECT_FALSE(tree.CoversDirectory("spack/gcc/70"));

  EXPECT_TRUE(FetchPage("").releases.empty());
  EXPECT_EQ(FetchPage("a&b c/v1/lib").releases.size(), 5);
  for (const char* query : {"?path=//", "?path=/spack//", "?path=/%00"})
    EXPECT_LE(FetchEntries(query).size(), 1);
  EXPECT_EQ(client_->Send({.url = server_->url() + "/traces?path=%"})->status, 400);
}

TEST_F(TraceIndexServerTest, TheWholeIndexOfAnOlderServerCoversEveryDirectory) {
  AddReleases(0, 3000);
  const auto response = client_->Send({.url = server_->url() + "/traces"});
  EXPECT_TRUE(DecodeIndexPage("7/lib", *response)->CoversDirectory("8"));
}

TEST_F(TraceIndexServerTest, AFollowerReceivesAdditionsAndRemovals) {
  AddReleases(0, 10);
  TraceIndexFollower follower(*client_, server_->url(), {});
  ASSERT_EQ(follower.Poll(), OkStatus());
  auto poll = std::async(std::launch::async, [&] { return follower.Poll(); });
  index_.releases.erase("3");
  AddReleases(10, 11);
  ASSERT_EQ(poll.get(), OkStatus());
  EXPECT_EQ(follower.index().releases, index_.releases);
}

}  // namespace
}  // namespace zenith
