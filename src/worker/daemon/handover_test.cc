#include "worker/daemon/handover.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace zenith {
namespace {

void ExecuteWhileThreadsStart() {
  std::atomic<int> started_count = 0;
  std::set_terminate([] { std::_Exit(EXIT_FAILURE); });
  for (int index = 0; index < 4; ++index) {
    std::thread([&] {
      while (true) std::thread([&] { ++started_count; }).join();
    }).detach();
  }
  while (started_count < 100) std::this_thread::yield();
  // Copying many arguments lengthens the system call.
  std::string arguments;
  for (int index = 0; index < 50'000; ++index) arguments.append("word").push_back('\0');
  ExecuteWithHandover("/bin/true", {}, arguments).IgnoreError();
}

TEST(HandoverDeathTest, OtherThreadsCanStartThreadsDuringTheExec) {
  for (int attempt = 0; attempt < 20; ++attempt) {
    ASSERT_EXIT(ExecuteWhileThreadsStart(), testing::ExitedWithCode(0), "");
  }
}

}  // namespace
}  // namespace zenith
