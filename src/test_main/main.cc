// The entry point of every unit test program.

#include <gmock/gmock.h>

#include <string>

#include "test_main/test_clock.h"
#include "test_main/test_random.h"

namespace {

class SeedingListener : public testing::EmptyTestEventListener {
  void OnTestStart(const testing::TestInfo& test) override {
    zenith::SeedTestRandomness(std::string(test.test_suite_name()) + "." + test.name());
  }
};

}  // namespace

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  testing::UnitTest::GetInstance()->listeners().Append(new SeedingListener);
  const zenith::TestClock clock;
  return RUN_ALL_TESTS();
}
