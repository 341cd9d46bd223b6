#include "trace/bundle_builder.h"

#include <gtest/gtest.h>

#include "catalog/testing/memory_object_store.h"
#include "trace/tuning.h"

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

  size_t CountPacks(const std::vector<Trace>& traces, bool may_add_nearby_packs = false) {
    return BuildBundle(store_.GetLoader(), root_, BuildTraceSet(traces), may_add_nearby_packs)
        .value()
        .packs.size();
  }

  MemoryObjectStore store_;
  EntryPtr root_;
};

Trace ReadLibrary(uint64_t block_count) {
  return {{{"library", uint64_t{12} * kBlockBytes, 0, block_count * kBlockBytes}},
          {.is_exact = false}};
}

TEST_F(BundleBuilderTest, AddsNearbyPacksOnlyOnRequest) {
  EXPECT_EQ(CountPacks({ReadLibrary(11)}), 11);
  EXPECT_EQ(CountPacks({ReadLibrary(11)}, /*may_add_nearby_packs=*/true), 13);
  EXPECT_EQ(CountPacks({ReadLibrary(6)}, /*may_add_nearby_packs=*/true), 7);
}

TEST_F(BundleBuilderTest, AddsNoNearbyPacksIfProfileFitsRelease) {
  const std::vector<Entry> files = root_->listing->entries();
  const auto count_packs = [&](uint64_t library_size) {
    const std::string text = EncodeProfile({{"library", library_size, 0, 1}});
    const ObjectRef pack = WriteObject(store_.GetWriter(), text).value();
    const auto size = static_cast<uint32_t>(text.size());
    std::vector<Entry> entries = files;
    entries.insert(entries.begin(), MakeDirectoryEntry(std::string(kProfileDirectoryName)));
    entries.front().listing =
        Listing::FromEntries({{.name = "job",
                               .size = size,
                               .extents = {{BlockRef{pack, 0, size, size, pack.hash}, 0, size}}}});
    Entry release = *root_;
    release.listing = Listing::FromEntries(std::move(entries));
    root_ = std::make_shared<Entry>(release);
    return CountPacks({ReadLibrary(6)}, /*may_add_nearby_packs=*/true);
  };
  EXPECT_EQ(count_packs(uint64_t{12} * kBlockBytes), 6);
  EXPECT_GT(count_packs(uint64_t{11} * kBlockBytes), 6);
}

TEST_F(BundleBuilderTest, ListsThePacksOfALargeSetInTheOrderOfItsTraces) {
  const Entry& data = root_->listing->entries().front();
  std::vector<Trace> traces(2, {.attributes = {.report_count = 2}});
  std::vector<ObjectRef> expected_packs;
  for (uint64_t block = 30; block-- > 0;) {
    expected_packs.push_back(data.extents[block].block->pack);
    for (size_t index = block < 10 ? 1 : 0; index < traces.size(); ++index) {
      Profile& steps = traces[index].steps;
      steps.push_back({"data", data.size, block * kBlockBytes, 1});
      for (int name = 0; name < 2000; ++name)
        steps.push_back({.path = fmt::format("{}.{}", block, name), .kind = StepKind::kAbsent});
    }
  }
  const TraceSet set = BuildTraceSet(traces);
  ASSERT_GT(trace_tuning::GetThreadCount(set.CountSteps()), 1);
  EXPECT_EQ(BuildBundle(store_.GetLoader(), root_, set, false).value().packs, expected_packs);
}

TEST_F(BundleBuilderTest, BoundsThePacksOfATraceWithOneReport) {
  const Trace established{{{"settings", kBlockBytes, 0, kBlockBytes}}, {.report_count = 9}};
  const Profile large = {{"data", uint64_t{30} * kBlockBytes, 0, uint64_t{30} * kBlockBytes}};
  EXPECT_EQ(CountPacks({established, {large}}), 1 + 16);
  EXPECT_EQ(CountPacks({established, {large, {.report_count = 2}}}), 1 + 30);
}

}  // namespace
}  // namespace zenith
