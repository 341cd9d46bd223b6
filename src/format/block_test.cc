#include "format/block.h"

#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"
#include "format/path.h"

namespace zenith {
namespace {

TEST(BlockTest, DecodesCompressedAndRawBlocksOfGoldenPack) {
  const std::string repetitive(10000, 'a');
  const std::string incompressible(ComputeHash("random").AsBytes());
  const std::string pack =
      LoadGoldenFile("pack.v1", EncodeBlock(repetitive, 3) + EncodeBlock(incompressible, 3));
  const uint32_t offset = pack.size() - incompressible.size();
  const std::string first = pack.substr(0, offset);
  const std::string second = pack.substr(offset);
  EXPECT_EQ(*DecodeBlock({MakeObjectRef(pack), 0, offset, 10000, ComputeHash(first)}, first),
            repetitive);
  EXPECT_EQ(*DecodeBlock({MakeObjectRef(pack), offset, 32, 32, ComputeHash(second)}, second),
            incompressible);
}

TEST(BlockTest, RawLiteralsApplyOnlyToTheirOwnBlock) {
  std::string digits;
  for (int index = 0; index < 200; ++index) digits += ComputeHash(digits).ToHex();
  const std::string content = digits + digits;
  const std::string raw = EncodeBlock(content, 3, /*has_raw_literals=*/true);
  EXPECT_LT(EncodeBlock(content, 3).size(), raw.size() * 3 / 4);
  const BlockRef block{MakeObjectRef(raw), 0, static_cast<uint32_t>(raw.size()),
                       static_cast<uint32_t>(content.size()), ComputeHash(raw)};
  EXPECT_TRUE(block.IsCompressed());
  EXPECT_EQ(*DecodeBlock(block, raw), content);
}

TEST(BlockTest, RefusesChangedBytesAndWrongContentSize) {
  std::string stored = EncodeBlock(std::string(10000, 'a'), 3);
  const BlockRef block{MakeObjectRef(stored), 0, static_cast<uint32_t>(stored.size()), 10001,
                       ComputeHash(stored)};
  EXPECT_THAT(DecodeBlock(block, stored), HasError(StatusCode::kDataLoss, "expected 10001"));
  stored.back() ^= 1;
  EXPECT_THAT(DecodeBlock(block, stored), HasError(StatusCode::kDataLoss, "fails verification"));
}

TEST(ObjectPathTest, ParsesOnlyExactObjectPaths) {
  const Hash hash = ComputeHash("abc");
  const std::string path = GetObjectPath(hash);
  EXPECT_EQ(path, "objects/ba/7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  EXPECT_EQ(ParseObjectPath(path), hash);
  EXPECT_EQ(ParseObjectPath("/repository/" + path), hash);
  for (const std::string& invalid :
       {"x" + path, path + "0", path.substr(1), std::string("objects/")}) {
    EXPECT_EQ(ParseObjectPath(invalid), std::nullopt) << invalid;
  }
}

TEST(TreePathTest, NormalizesRedundantComponentsAndRefusesParents) {
  EXPECT_EQ(*ParseTreePath("/a//./b/"), (TreePath{"a", "b"}));
  EXPECT_EQ(FormatTreePath(*ParseTreePath("./")), "/");
  EXPECT_THAT(ParseTreePath("a/../b"), HasError(StatusCode::kInvalidArgument, ".."));
  EXPECT_TRUE(HasPathPrefix(TreePath{"a", "b"}, TreePath{"a"}));
  EXPECT_FALSE(HasPathPrefix(TreePath{"ab"}, TreePath{"a"}));
}

}  // namespace
}  // namespace zenith
