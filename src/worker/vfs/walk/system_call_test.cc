#include "worker/vfs/walk/system_call.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace zenith {
namespace {

using enum SystemCallKind;

TEST(SystemCallTest, ClassifiesThreadsOutsideSystemCalls) {
  EXPECT_EQ(ClassifySystemCall("running\n", 1, 1), kNotBlocked);
  EXPECT_EQ(ClassifySystemCall("-1 0x7ffc00000000 0x401000\n", 1, 1), kOther);
  EXPECT_EQ(ClassifySystemCall("", 1, 1), kOther);
}

#ifdef __x86_64__
TEST(SystemCallTest, UsesTheI386NumbersForThreadWith32BitStack) {
  const auto classify = [](int number, uint64_t stack_pointer) {
    return ClassifySystemCall(
        fmt::format("{} 0x3 0x0 0x0 0x0 0x0 0x0 {:#x} 0x401000\n", number, stack_pointer), 1, 1);
  };
  EXPECT_EQ(classify(5, 0x7ffc00000000), kDescriptor) << "fstat";
  EXPECT_EQ(classify(5, 0xffd00000), kPath) << "open";
  EXPECT_EQ(classify(197, 0xffd00000), kDescriptor) << "fstat64";
}
#endif

}  // namespace
}  // namespace zenith
