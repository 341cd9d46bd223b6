// What one publish may occupy while it is verified.
#include <future>

#include "catalog/listing_builder.h"
#include "format/catalog_codec.h"
#include "origin/testing/test_origin.h"
#include "origin/tree_verifier.h"
#include "origin/tuning.h"

namespace zenith {
namespace {

class VerificationBoundsTest : public OriginTest {
 protected:
  void SetUp() override {
    OriginTest::SetUp();
    server_.reset();
    ASSERT_OK_AND_ASSIGN(repository_, Repository::Open(&file_system_, options_.directory));
    ASSERT_OK_AND_ASSIGN(index_, ContentIndex::Open(file_system_, directory_.GetPath("index")));
  }

  ContentStorage GetStorage() { return {repository_->objects(), reader_, *index_}; }

  static Entry MakeSparseFile(std::string name, uint64_t size, uint64_t extent_length) {
    return {.name = std::move(name),
            .size = size,
            .content_hash = ComputeHash(std::string(size, '\0')),
            .extents = std::vector<Extent>(size / extent_length, {std::nullopt, 0, extent_length})};
  }

  std::unique_ptr<Repository> repository_;
  std::unique_ptr<ContentIndex> index_;
  size_t max_extent_count_ = 0;  // In one result of GetExtents.
  const TreeReader reader_{
      [this](const ObjectRef& object) { return repository_->objects().Get(object); },
      std::make_shared<CatalogCache>(kMiB),
      [this](const TreeReader& /*reader*/, std::span<FileExtent> extents) {
        max_extent_count_ = std::max(max_extent_count_, extents.size());
        return OkStatus();
      }};
};

TEST_F(VerificationBoundsTest, PublishIsVerifiedWhileTheSharedPoolIsBusy) {
  ThreadPool pool("busy", 1);
  std::promise<void> release;
  pool.Submit([future = release.get_future().share()] { future.wait(); });
  const uint64_t size = origin_tuning::kVerificationBatchBytes;
  const std::string bytes = EncodeCatalog(*Listing::FromEntries({MakeSparseFile("a", size, size)}));
  const ObjectRef catalog{ComputeHash(bytes), static_cast<uint32_t>(bytes.size())};
  TreeVerifier verifier(*repository_, GetStorage(), pool);
  EXPECT_OK(verifier.StoreObject(catalog, bytes, /*is_catalog=*/true));
  const StatusOr<bool> is_verified =
      verifier.WaitUntilVerified({&catalog, 1}, GetMonotonicTime() + std::chrono::seconds(60));
  release.set_value();
  EXPECT_TRUE(is_verified.value_or(false)) << is_verified.status();
}

TEST_F(VerificationBoundsTest, WindowHoldsAtMostOnePageOfExtents) {
  const ObjectWriter writer = [this](const ObjectRef& object, const std::string& bytes) {
    return repository_->objects().Put(object.hash, bytes);
  };
  ASSERT_OK_AND_ASSIGN(const ObjectRef root,
                       WriteRootCatalog(writer, MakeSparseFile("a", 20'000, 1)));
  ASSERT_OK_AND_ASSIGN(const EntryPtr file, reader_.LoadRoot(root));
  EXPECT_OK(FileVerifier(GetStorage(), {}).VerifyFile(*file));
  EXPECT_EQ(max_extent_count_, file->extent_pages.front().length);
}

TEST_F(VerificationBoundsTest, CopiesOfADirectoryShareOneShard) {
  const ListingPtr leaf = Listing::FromEntries({MakeSymlinkEntry("link", "target")});
  std::vector<Entry> copies = {MakeDirectoryEntry("a"), MakeDirectoryEntry("b")};
  for (Entry& copy : copies) copy.listing = Listing::FromShards({MakeShard({}, *leaf)});
  EXPECT_EQ(ListShards(*Listing::FromEntries(copies)).size(), 1);
}

}  // namespace
}  // namespace zenith
