#include "base/process.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "base/file_system.h"
#include "base/testing/status_matchers.h"
#include "base/text.h"

namespace zenith {
namespace {

TEST(ProcessTest, ReturnsWaitStatusOfChild) {
  ASSERT_OK_AND_ASSIGN(const pid_t pid, SpawnProcess({"sh", "-c", "exit 7"}));
  ASSERT_OK_AND_ASSIGN(const int wait_status, WaitForProcess(pid));
  EXPECT_EQ(WEXITSTATUS(wait_status), 7);
  EXPECT_FALSE(WaitForSuccessfulExit(pid));
}

TEST(ProcessTest, MissingProgramIsNotFound) {
  EXPECT_TRUE(absl::IsNotFound(SpawnProcess({"/nonexistent/program"}).status()));
}

TEST(ProcessTest, DetachedChildWritesBothStreamsToOutputDescriptor) {
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  ASSERT_OK_AND_ASSIGN(const pid_t pid, SpawnProcess({"sh", "-c", "pwd; cat; echo error >&2"},
                                                     {.working_directory = "/",
                                                      .detached_output_descriptor = output.get()}));
  ASSERT_TRUE(WaitForSuccessfulExit(pid));
  const std::string path = fmt::format("/proc/self/fd/{}", output.get());
  EXPECT_EQ(ReadFile(GetRealFileSystem(), path, kKiB).value(), "/\nerror\n");
}

}  // namespace
}  // namespace zenith
