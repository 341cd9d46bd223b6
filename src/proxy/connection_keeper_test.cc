#include "proxy/connection_keeper.h"

#include <gmock/gmock.h>

#include <vector>

namespace zenith {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;

// Answers at once, with the given timings.
class RecordingClient final : public HttpClient {
 public:
  std::shared_ptr<HttpCall> Start(HttpClientRequest request, Callback callback) override {
    methods.push_back(request.method);
    callback(response);
    return nullptr;
  }
  void Schedule(milliseconds /*delay*/, std::function<void()> /*task*/) override {}
  bool Dispatch(std::function<void()> /*task*/) override { return false; }
  bool Post(std::function<void()> /*task*/) override { return false; }
  void Stop() override {}

  HttpClientResponse response;
  std::vector<std::string> methods;
};

std::vector<std::string> RecordMethods(int round_trip_ms, int connect_ms, bool warms_up) {
  RecordingClient client;
  client.response.time_to_first_byte = milliseconds(round_trip_ms);
  client.response.connect_time = milliseconds(connect_ms);
  KeepConnectionsOpen(client, {"http://replica", 2, warms_up ? 1000U : 0U});
  return client.methods;
}

TEST(ConnectionKeeperTest, FetchesPaddingOnlyOnNewDistantConnections) {
  EXPECT_THAT(RecordMethods(100, 100, true), ElementsAre("HEAD", "GET", "GET"));
  EXPECT_THAT(RecordMethods(100, 0, true), ElementsAre("HEAD", "HEAD", "HEAD"));
  EXPECT_THAT(RecordMethods(100, 100, false), ElementsAre("HEAD", "HEAD", "HEAD"));
  EXPECT_THAT(RecordMethods(1, 1, true), ElementsAre("HEAD"));
}

}  // namespace
}  // namespace zenith
