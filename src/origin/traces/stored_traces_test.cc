#include <gtest/gtest.h>

#include "base/testing/golden.h"
#include "origin/traces/learner_state.h"
#include "replica/trace_store.h"

namespace zenith {
namespace {

TEST(StoredTracesTest, DecodesTheGoldenLearnerState) {
  const LearnerState state{
      .root = MakeObjectRef("root"),
      .releases = {{"app/v1",
                    {MakeObjectRef("bundle"), {{7, {3, 1'800'000'000, false}, true}}, 9}}},
      .new_directories = {{"app", 4}}};
  const std::string bytes = LoadGoldenFile("trace_learner.v1", EncodeLearnerState(state));
  EXPECT_EQ(DecodeLearnerState(bytes).value(), state);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(DecodeLearnerState(bytes.substr(0, size)).ok());
  }
}

TEST(StoredTracesTest, DecodesTheGoldenIndex) {
  const VersionedIndex index{
      1'800'000'000'000, 5,
      BuildReleaseMap({{"", MakeObjectRef("a")}, {"app/v2", MakeObjectRef("b"), "app/v1"}})};
  const VersionedIndex decoded =
      DecodeStoredIndex(LoadGoldenFile("trace_store_index.v1", EncodeStoredIndex(index))).value();
  EXPECT_EQ(std::tie(decoded.version, decoded.revision, decoded.releases),
            std::tie(index.version, index.revision, index.releases));
}

TEST(StoredTracesTest, DecodesTheGoldenBundle) {
  const Trace trace{{{"bin/app", 9000, 4096, 4096},
                     {.path = "bin/absent", .kind = StepKind::kAbsent},
                     {.path = "lib", .kind = StepKind::kLookup},
                     {.kind = StepKind::kListing}},
                    {3, 1'800'000'000, false}};
  const TraceBundle bundle{BuildTraceSet({&trace, 1}), {MakeObjectRef("a")}, {MakeObjectRef("b")}};
  const TraceBundle decoded =
      DecodeTraceBundle(LoadGoldenFile("trace_store_bundle.v1", EncodeTraceBundle(bundle))).value();
  EXPECT_EQ(ExpandTrace(decoded.set, 0), trace);
  EXPECT_EQ(std::tie(decoded.catalogs, decoded.packs), std::tie(bundle.catalogs, bundle.packs));
}

}  // namespace
}  // namespace zenith
