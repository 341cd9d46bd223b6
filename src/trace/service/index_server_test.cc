#include "trace/service/index_server.h"

#include <gtest/gtest.h>

#include <future>

#include "trace/service/index_follower.h"

namespace zenith {
namespace {

class TraceIndexServerTest : public testing::Test {
 protected:
  void AddReleases(int begin, int end) {
    for (int number = begin; number < end; ++number) {
      const std::string release = std::to_string(number);
      index_.releases[release] = {release, MakeObjectRef(release)};
    }
    ++index_.version;
    index_server_.SetIndex(index_);
  }

  TraceIndex FetchEntries(const std::string& query) {
    return *DecodeTraceIndex(*client_->FetchBody({.url = server_->url() + "/traces" + query}));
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
