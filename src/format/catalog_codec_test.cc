#include "format/catalog_codec.h"

#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"
#include "format/catalog_columns.h"
#include "format/references.h"
#include "format/testing/random_entries.h"

namespace zenith {
namespace {

using ::testing::ElementsAre;

const ObjectRef kPack = {ComputeHash("pack"), 5000};
const ObjectRef kNestedCatalog = {ComputeHash("nested"), 700};
const ObjectRef kExtentPage = {ComputeHash("page"), 300};
const BlockRef kFirstBlock = {kPack, 0, 1000, 3000, ComputeHash("first")};
const BlockRef kSecondBlock = {kPack, 1000, 4000, 4000, ComputeHash("second")};

std::vector<Extent> MakeSampleExtents() {
  return {{kFirstBlock, 0, 100},
          {kFirstBlock, 200, 2800},
          {std::nullopt, 0, 5 * kGiB},
          {kSecondBlock, 0, 4000},
          {kFirstBlock, 10, 20}};
}

// Uses every construct of the format.
ListingPtr MakeSampleListing() {
  Entry inlined = MakeDirectoryEntry("inlined", {-5, 999'999'999});
  inlined.listing = Listing::FromEntries({MakeDirectoryEntry("empty"), {.name = "empty file"}});
  Entry nested = MakeDirectoryEntry("nested", {1'800'000'000, 1});
  nested.listing = Listing::FromShards({{kNestedCatalog, 1, "a", "z", 26, {100, 1'000'000}}});
  const Entry paged{.name = "paged", .size = 77, .extent_pages = {{kExtentPage, 77}}};
  const Entry sparse{.name = "sparse\xff\n",
                     .mode = 04755,
                     .uid = 1000,
                     .gid = 100,
                     .size = GetTotalLength(MakeSampleExtents()),
                     .content_hash = ComputeHash("content"),
                     .extents = MakeSampleExtents()};
  return Listing::FromEntries(
      {inlined, MakeSymlinkEntry("link", "../target"), nested, paged, sparse});
}

Status DecodeEntries(std::vector<Entry> entries) {
  return DecodeCatalog(EncodeCatalog(*Listing::FromEntries(std::move(entries)))).status();
}

TEST(CatalogCodecTest, DecodesGoldenCatalog) {
  const ListingPtr expected = MakeSampleListing();
  ASSERT_OK_AND_ASSIGN(const ListingPtr decoded,
                       DecodeCatalog(LoadGoldenFile("catalog.v1", EncodeCatalog(*expected))));
  EXPECT_TRUE(*decoded == *expected);
}

TEST(CatalogCodecTest, DecodesGoldenCatalogWithMetadata) {
  std::vector<Entry> entries = MakeSampleListing()->entries();
  EXPECT_EQ(GetCatalogVersion(EncodeCatalog(*Listing::FromEntries(entries))), 1);
  entries.front().SetAttributes({{"user.empty", ""}, {"user.zero", std::string(3, '\0')}});
  entries[1].SetHardLink(HardLink{0, 2, 1});
  entries.back().SetHardLink(HardLink{3, 70'000, UINT64_MAX});
  entries.back().SetAttributes({{"user.\xff", "value"}});
  const ListingPtr expected = Listing::FromEntries(entries);
  const std::string bytes = LoadGoldenFile("catalog.v2", EncodeCatalog(*expected));
  EXPECT_EQ(GetCatalogVersion(bytes), 2);
  ASSERT_OK_AND_ASSIGN(const ListingPtr decoded, DecodeCatalog(bytes));
  EXPECT_TRUE(*decoded == *expected);
}

TEST(CatalogCodecTest, RefusesInvalidMetadata) {
  const auto decode = [](Entry entry, EntryMetadata metadata) {
    entry.metadata = std::make_shared<EntryMetadata>(std::move(metadata));
    return DecodeEntries({entry});
  };
  const Entry file{.name = "file"};
  EXPECT_OK(decode(file, {HardLink(), {{"user.a", "1"}}}));
  EXPECT_FALSE(decode(MakeDirectoryEntry("directory"), {HardLink()}).ok());
  EXPECT_FALSE(decode(file, {HardLink{.name_count = 1}}).ok());
  EXPECT_FALSE(decode(file, {{}, {{"security.capability", "1"}}}).ok());
  EXPECT_FALSE(decode(file, {{}, {{"user.", "1"}}}).ok());
  EXPECT_FALSE(decode(file, {{}, {{"user.a", std::string(kMaxAttributeBytes, 'x')}}}).ok());
}

TEST(CatalogCodecTest, DecodesGoldenExtentPage) {
  const std::vector<Extent> expected = MakeSampleExtents();
  ASSERT_OK_AND_ASSIGN(const auto decoded, DecodeExtentPage(LoadGoldenFile(
                                               "extent_page.v1", EncodeExtentPage(expected))));
  EXPECT_TRUE(decoded == expected);
}

TEST(CatalogCodecTest, RoundTripsRandomListingsAndExtentPages) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    EntryGenerator generator(seed);
    const ListingPtr listing = generator.GenerateListing(4);
    ASSERT_OK_AND_ASSIGN(const ListingPtr decoded, DecodeCatalog(EncodeCatalog(*listing)));
    ASSERT_TRUE(*decoded == *listing);
    const std::vector<Extent> extents = generator.GenerateExtents(1 + seed);
    ASSERT_OK_AND_ASSIGN(const auto decoded_extents, DecodeExtentPage(EncodeExtentPage(extents)));
    ASSERT_TRUE(decoded_extents == extents);
  }
}

TEST(CatalogCodecTest, RefusesEveryTruncationAndTrailingBytes) {
  const std::string bytes = EncodeCatalog(*MakeSampleListing());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(DecodeCatalog(bytes.substr(0, size)).status().code(), StatusCode::kDataLoss) << size;
  }
  EXPECT_THAT(DecodeCatalog(bytes + "x"), HasError(StatusCode::kDataLoss, "follow"));
}

TEST(CatalogCodecTest, ReportsNewerVersion) {
  EXPECT_THAT(DecodeCatalog("ZCAT\x03"), HasError(StatusCode::kUnimplemented, "version 3"));
}

TEST(CatalogCodecTest, RefusesInvalidNamesAndOrder) {
  for (const std::string& name : {std::string(), std::string("."), std::string(".."),
                                  std::string("a/b"), std::string(256, 'x')}) {
    EXPECT_THAT(DecodeEntries({{.name = name}}), HasError(StatusCode::kDataLoss, "name"));
  }
  EXPECT_THAT(DecodeEntries({{.name = "b"}, {.name = "a"}}),
              HasError(StatusCode::kDataLoss, "order"));
  EXPECT_THAT(DecodeEntries({{.name = "a"}, {.name = "a"}}),
              HasError(StatusCode::kDataLoss, "order"));
}

TEST(CatalogCodecTest, RefusesExtentOutsideItsBlockAndBlockOutsideItsPack) {
  EXPECT_FALSE(
      DecodeEntries({{.name = "a", .size = 11, .extents = {{kFirstBlock, 2990, 11}}}}).ok());
  BlockRef outside = kSecondBlock;
  ++outside.pack_offset;
  EXPECT_THAT(DecodeEntries({{.name = "a", .size = 1, .extents = {{outside, 0, 1}}}}),
              HasError(StatusCode::kDataLoss, "outside its pack"));
}

TEST(CatalogCodecTest, BoundsItemCountAndDepth) {
  ColumnWriters columns;
  columns.structure.WriteVarint(uint64_t{1} << 40);
  EXPECT_THAT(DecodeCatalog(EncodeColumns(kCatalogMagic, columns)),
              HasError(StatusCode::kDataLoss, "too many items"));
  Entry directory = MakeDirectoryEntry("d");
  for (int i = 0; i < 1100; ++i) directory.listing = Listing::FromEntries({directory});
  EXPECT_THAT(DecodeEntries({directory}), HasError(StatusCode::kDataLoss, "too deeply"));
}

TEST(ReferencesTest, ListsEachReferencedObjectOnce) {
  EXPECT_THAT(*ListReferences(ObjectKind::kCatalog, EncodeCatalog(*MakeSampleListing())),
              ElementsAre(Reference{ObjectKind::kCatalog, kNestedCatalog},
                          Reference{ObjectKind::kExtentPage, kExtentPage},
                          Reference{ObjectKind::kPack, kPack}));
  EXPECT_THAT(*ListReferences(ObjectKind::kExtentPage, EncodeExtentPage(MakeSampleExtents())),
              ElementsAre(Reference{ObjectKind::kPack, kPack}));
}

}  // namespace
}  // namespace zenith
