#include "trace/bundle_builder.h"

#include <gtest/gtest.h>

#include "catalog/testing/memory_object_store.h"

namespace zenith {
namespace {

constexpr uint32_t kBlockBytes = 128 * kKiB;

// Each block of each file has a pack of its own.
class BundleBuilderTest : public testing::Test {
 protected:
  static Entry MakeFile(const std::string& name, uint64_t block_count) {
    Entry file{.name = name, .size = block_count * kBlockBytes};
    for (uint64_t index = 0; index < block_count; ++index) {
      const ObjectRef pack{ComputeHash(name + std::to_string(index)), 16 * kMiB};
      file.extents.push_back({BlockRef{pack, 0, kBlockBytes, kBlockBytes}, 0, kBlockBytes});
    }
    return file;
  }

  BundleBuilderTest() {
    Entry directory = MakeDirectoryEntry("");
    directory.listing = Listing::FromEntries(
        {MakeFile("data", 30), MakeFile("library", 12), MakeFile("settings", 1)});
    root_ = std::make_shared<Entry>(directory);
  }

  size_t CountPacks(const std::vector<Trace>& traces) {
    return BuildBundle(store_.GetLoader(), root_, traces).value().packs.size();
  }

  MemoryObjectStore store_;
  EntryPtr root_;
};

TEST_F(BundleBuilderTest, AddsNearbyPacksForAnInexactTrace) {
  const auto read_library = [](uint64_t block_count, bool is_exact) {
    return Trace{{{"library", uint64_t{12} * kBlockBytes, 0, block_count * kBlockBytes}},
                 {.is_exact = is_exact}};
  };
  EXPECT_EQ(CountPacks({read_library(11, true)}), 11);
  EXPECT_EQ(CountPacks({read_library(11, false)}), 13);
  EXPECT_EQ(CountPacks({read_library(6, false)}), 7);
}

TEST_F(BundleBuilderTest, BoundsThePacksOfATraceWithOneReport) {
  const Trace established{{{"settings", kBlockBytes, 0, kBlockBytes}}, {.report_count = 9}};
  const Profile large = {{"data", uint64_t{30} * kBlockBytes, 0, uint64_t{30} * kBlockBytes}};
  EXPECT_EQ(CountPacks({established, {large}}), 1 + 16);
  EXPECT_EQ(CountPacks({established, {large, {.report_count = 2}}}), 1 + 30);
}

}  // namespace
}  // namespace zenith
