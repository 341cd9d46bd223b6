#include "worker/daemon/mount_arguments.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace zenith {
namespace {

// Each word of `text` ends with a space.
bool IsAccepted(std::string text) {
  std::ranges::replace(text, ' ', '\0');
  const MountArguments current = {{"URL", {"url"}}, {"MOUNTPOINT", {"/sw"}}, {"--cache", {"/c"}}};
  return CheckReloadArguments(current, text).ok();
}

TEST(MountArgumentsTest, ReloadChangesNeitherTheCommandNorAnyPath) {
  EXPECT_TRUE(IsAccepted("mount other /sw --cache=/c --cache-size=1G "));
  for (const char* text :
       {"", " ", "run url /sw --cache=/c ", "mount url /sw --cache=/c", "mount url /sw ",
        "mount url /other --cache=/c ", "mount url /sw --cache=/c --cache=/other ",
        "mount url /sw --cache=/c --log-file=/other ", "mount url /sw --cache=/c --config /other ",
        "mount url /sw --proxy= --cache=/c ", "mount --config /sw --cache=/c ",
        "mount --cache=/c /sw ", "mount url /sw -- --cache=/c "}) {
    EXPECT_FALSE(IsAccepted(text)) << text;
  }
}

}  // namespace
}  // namespace zenith
