#include "trace/name_matcher.h"

#include <gtest/gtest.h>

#include "trace/testing/test_tree.h"

namespace zenith {
namespace {

std::string FindName(const std::vector<std::string>& items, std::string_view name,
                     bool may_be_symlink = false) {
  const TestTree tree(items);
  const EntryPtr entry = *NameMatcher().FindChild(tree.reader, *tree.root, name, may_be_symlink);
  return entry == nullptr ? "" : entry->name;
}

TEST(NameMatcherTest, MasksHashesAndPreReleaseSuffixes) {
  EXPECT_EQ(MaskVersions("libgfortran-040039e1.so.5.0.0"), "libgfortran-#.so.#");
  EXPECT_EQ(MaskVersions("zlib-1.3.1-hb9d3cd8_2.json"), "zlib-#-#_#.json");
  EXPECT_EQ(MaskVersions("zlib-1.3-q2w3e4r5t6y7uiopasdfghjklzxcvbnm/lib"), "zlib-#-#/lib");
  EXPECT_EQ(MaskVersions("dateutil-2.9.0.post0.dist-info"), "dateutil-#.dist-info");
  EXPECT_EQ(MaskVersions("numpy-2.0.0rc1.dist-info"), "numpy-#.dist-info");
  EXPECT_EQ(MaskVersions("defaced/libcrypto3.a"), "defaced/libcrypto#.a");
}

TEST(NameMatcherTest, PrefersTheNameWithMostVersionsInCommon) {
  const std::vector<std::string> names = {"opset9.cpython-312.pyc", "opset11.cpython-312.pyc"};
  EXPECT_EQ(FindName(names, "opset9.cpython-311.pyc"), names.front());
  EXPECT_EQ(FindName(names, "opset7.cpython-311.pyc"), "");
}

TEST(NameMatcherTest, TellsVersionedSymlinksFromTheirTargets) {
  const std::vector<std::string> names = {"a.so>a.so.2", "a.so.2>a.so.2.1.0", "a.so.2.1.0", "b>b"};
  EXPECT_EQ(FindName(names, "a.so.1", /*may_be_symlink=*/true), "a.so.2");
  EXPECT_EQ(FindName(names, "a.so.1.9.9"), "a.so.2.1.0");
  EXPECT_EQ(FindName(names, "a.so"), "a.so.2.1.0");
  EXPECT_EQ(FindName(names, "b"), "");
}

}  // namespace
}  // namespace zenith
