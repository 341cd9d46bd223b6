#include <gmock/gmock.h>

#include "catalog/listing_builder.h"
#include "trace/testing/test_tree.h"
#include "worker/prefetch/trace/chunk_resolver.h"
#include "worker/prefetch/trace/trace_replay.h"

namespace zenith {
namespace {

ReleaseTracesPtr MakeTraces(const std::vector<std::string>& paths, bool is_sampled) {
  const Trace trace{MakeReads(paths), {.is_sampled = is_sampled}};
  return std::make_shared<const ReleaseTraces>("", TraceBundle{BuildTraceSet({{trace}})},
                                               TraceOrigin::kLearned);
}

std::vector<std::string> ListPaths(std::string_view directory, int file_count) {
  std::vector<std::string> paths;
  paths.reserve(file_count);
  for (int index = 0; index < file_count; ++index)
    paths.push_back(fmt::format("{}/{}", directory, index));
  return paths;
}

TEST(SampledTraceTest, AFileStandsForTheSmallFilesOfItsDirectoryUnlessThoseAreTooMany) {
  std::vector<std::string> paths = ListPaths("dense", 20);
  std::ranges::move(ListPaths("sparse", 100), std::back_inserter(paths));
  TestTree tree(paths);
  const ObjectRef root = WriteRootCatalog(tree.store.GetWriter(), *tree.root).value();
  const auto count_steps = [&](bool is_sampled) {
    std::vector<uint32_t> units = {0, 1};
    const ChunkOptions options{root,
                               MakeTraces({"dense/3", "sparse/3"}, is_sampled),
                               /*has_content=*/true,
                               nullptr,
                               /*margin_bytes=*/0,
                               is_sampled};
    return ResolveChunk(tree.reader, options, units).size();
  };
  EXPECT_EQ(count_steps(/*is_sampled=*/true), 21);
  EXPECT_EQ(count_steps(/*is_sampled=*/false), 2);
}

TEST(SampledTraceTest, OnlySmallFilesOfItsDirectoriesMayBeOmitted) {
  const ReleaseTracesPtr traces = MakeTraces({"lib/a"}, /*is_sampled=*/true);
  EXPECT_TRUE(traces->MayHaveOmitted({"lib/b", 100, 0, 100}));
  EXPECT_FALSE(traces->MayHaveOmitted({"lib/b", kMinUnsampledFileBytes, 0, 100}));
  EXPECT_FALSE(traces->MayHaveOmitted({"other/b", 100, 0, 100}));
  EXPECT_FALSE(MakeTraces({"lib/a"}, /*is_sampled=*/false)->MayHaveOmitted({"lib/b", 100, 0, 100}));
}

TEST(SampledTraceTest, TheReplayStaysWithinTheWatchedFilesAndFollowsTheJob) {
  constexpr int kFileCount = 40'000;
  const ReleaseTracesPtr traces = MakeTraces(ListPaths("lib", kFileCount), /*is_sampled=*/true);
  TraceReplay replay(traces->model);
  replay.ObserveFile(*traces->FindPath("lib/0"));
  std::vector<uint32_t> taken_units;
  size_t read_count = 0;
  do {
    std::vector<uint32_t> inferred_units;
    for (; read_count < taken_units.size(); ++read_count)
      replay.ObserveHiddenRead(taken_units[read_count], inferred_units);
    for (std::vector<uint32_t> units;
         !(units = replay.TakeChunk(TraceReplay::Kind::kOrdered)).empty();) {
      taken_units.insert(taken_units.end(), units.begin(), units.end());
    }
    EXPECT_LT(taken_units.size() - read_count, 14'000);
  } while (read_count < taken_units.size());
  EXPECT_EQ(taken_units.size(), kFileCount);
}

}  // namespace
}  // namespace zenith
