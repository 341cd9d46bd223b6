#include "proxy/background_writer.h"

#include <gmock/gmock.h>

#include <future>

namespace zenith {
namespace {

using namespace std::chrono_literals;

TEST(BackgroundWriterTest, RepeatsAFailedWrite) {
  int attempt_count = 0;
  BackgroundWriter writer("the state");
  writer.SubmitWrite(
      [&] { return ++attempt_count == 1 ? ResourceExhaustedError("no space") : OkStatus(); });
  ASSERT_TRUE(writer.WaitUntilWritten(1min));
  EXPECT_EQ(attempt_count, 2);
}

TEST(BackgroundWriterTest, KeepsOnlyTheNewestWriteBehindAHungOneAndRunsItBeforeItsEnd) {
  std::vector<int> versions;
  std::promise<void> has_started;
  std::promise<void> may_finish;
  {
    BackgroundWriter writer("the state");
    writer.SubmitWrite([&] {
      has_started.set_value();
      may_finish.get_future().wait();
      return OkStatus();
    });
    has_started.get_future().wait();
    for (const int version : {1, 2}) {
      writer.SubmitWrite([&, version] {
        versions.push_back(version);
        return OkStatus();
      });
    }
    EXPECT_FALSE(writer.WaitUntilWritten(1ms));
    may_finish.set_value();
  }
  EXPECT_THAT(versions, testing::ElementsAre(2));
}

}  // namespace
}  // namespace zenith
