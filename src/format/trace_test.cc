#include "format/trace.h"

#include <random>
#include <set>

#include "base/compression.h"
#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"
#include "format/trace_set_codec.h"

namespace zenith {
namespace {

const std::vector<Trace> kTraces = {
    {{{"bin/python", 5'000'000'000, 4'500'000'000, 4096},
      {.kind = StepKind::kListing},
      {.path = "bin/pyvenv.cfg", .kind = StepKind::kAbsent},
      {"bin/a b\n\xff", 10, 2, 8}},
     {.report_count = 7, .last_report_unix_seconds = 1'800'000'000, .is_exact = false}},
    {{{.path = "bin/python", .kind = StepKind::kLookup}, {"bin/python", 5'000'000'000, 0, 1}}}};
const ObjectRef kObject = MakeObjectRef("object");

TEST(TraceTest, BundleKeepsEveryTraceAndStoresEachPathOnce) {
  const TraceBundle bundle =
      DecodeTraceBundle(EncodeTraceBundle({BuildTraceSet(kTraces), {kObject}, {kObject, kObject}}))
          .value();
  EXPECT_EQ(bundle.set.paths.size(), 4);
  ASSERT_EQ(bundle.set.traces.size(), 2);
  EXPECT_EQ(ExpandTrace(bundle.set, 0), kTraces[0]);
  EXPECT_EQ(ExpandTrace(bundle.set, 1), kTraces[1]);
  EXPECT_EQ(bundle.catalogs, std::vector{kObject});
  EXPECT_EQ(bundle.packs.size(), 2);
}

TEST(TraceTest, ReportAndIndexSurviveEncoding) {
  const TraceReport report =
      DecodeTraceReport(EncodeTraceReport({9, kObject, BuildTraceSet({{kTraces[0]}})})).value();
  EXPECT_EQ(report.report_id, 9);
  EXPECT_EQ(report.root, kObject);
  EXPECT_EQ(ExpandTrace(report.set, 0), kTraces[0]);
  const TraceIndex index = {{"app/2", kObject, "app/1"}, {"", kObject, std::nullopt}};
  EXPECT_EQ(DecodeTraceIndex(EncodeTraceIndex(index)).value(), index);
}

TEST(TraceTest, RefusesEveryTruncationAndOtherMessages) {
  const std::string bytes = EncodeTraceReport({9, kObject, BuildTraceSet({{kTraces[0]}})});
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THAT(DecodeTraceReport(bytes.substr(0, size)),
                HasError(StatusCode::kInvalidArgument, "trace report"));
  }
  EXPECT_THAT(DecodeTraceBundle(bytes), HasError(StatusCode::kInvalidArgument, "not a trace"));
}

TEST(TraceTest, RefusesInvalidPathsAndRanges) {
  for (const ProfileStep& step : Profile{
           {"/a", 1, 0, 1}, {"a/../b", 1, 0, 1}, {"", 1, 0, 1}, {"a", 1, 1, 0}, {"a", 4, 2, 3}}) {
    for (const bool needs_version2 : {false, true}) {
      const Trace trace{{step}, {.is_page_exact = needs_version2}};
      EXPECT_FALSE(DecodeTraceBundle(EncodeTraceBundle({BuildTraceSet({{trace}})})).ok())
          << step.path;
    }
  }
}

// Releases up to 0.4.0 decompress all that follows the header, which skips version 2.
TraceSet DecodeVersion1(std::string_view bundle) {
  ByteReader header(bundle.substr(5));
  const uint64_t content_size = header.ReadVarint();
  const std::string content =
      Decompress(header.ReadBytes(header.remaining_size()), content_size).value();
  ByteReader reader(content);
  return ReadVersion1TraceSet(reader);
}

// Reads `file_count` files in directories of 20, and probes for one name per four files.
TraceSet MakeLargeSet(size_t file_count, size_t random_name_bytes) {
  std::mt19937 random(1);
  PathInterner paths;
  TraceSet::Member trace;
  for (size_t index = 0; index < file_count; ++index) {
    std::string path = fmt::format("package-{}/lib/module-{}/", index / 2000, index / 20);
    for (size_t count = 0; count < random_name_bytes; ++count)
      path += static_cast<char>('a' + random() % 26);
    if (index % 4 == 0)
      trace.steps.push_back(InternStep(paths, {.path = path + ".gch", .kind = StepKind::kAbsent}));
    const uint64_t size = 1 + random() % 16'000;
    trace.steps.push_back(InternStep(paths, {path, size, 0, size}));
  }
  return MakeTraceSet(paths.table(), {trace});
}

TEST(TraceTest, TheRangesOfABundleAreInvisibleToReleasedReaders) {
  const TraceBundle bundle{.set = BuildTraceSet(kTraces),
                           .packs = {kObject, kObject, kObject},
                           .pack_ranges = {{{0, 2}, {5, 1}}, {}},
                           .is_predicted = true};
  const std::string bytes = LoadGoldenFile("trace_store_bundle.ranges", EncodeTraceBundle(bundle));
  const TraceBundle decoded = DecodeTraceBundle(bytes).value();
  EXPECT_EQ(decoded.pack_ranges, bundle.pack_ranges);
  EXPECT_TRUE(decoded.is_predicted);
  EXPECT_EQ(DecodeVersion1(EncodeTraceBundle(bundle)).CountSteps(), bundle.set.CountSteps());
  EXPECT_FALSE(DecodeTraceBundle(bytes.substr(0, bytes.size() - 1)).ok());
}

TEST(TraceTest, DecodesTheGoldenBundleOfVersion2) {
  std::vector<Trace> traces = kTraces;
  traces[0].attributes.is_truncated = traces[1].attributes.is_page_exact = true;
  const std::string bytes = LoadGoldenFile("trace_store_bundle.v2",
                                           EncodeTraceBundle({BuildTraceSet(traces), {kObject}}));
  const TraceBundle bundle = DecodeTraceBundle(bytes).value();
  EXPECT_EQ(bundle.catalogs, std::vector{kObject});
  for (size_t index = 0; index < traces.size(); ++index) {
    EXPECT_EQ(ExpandTrace(bundle.set, index), traces[index]);
    EXPECT_EQ(ExpandTrace(DecodeVersion1(bytes), index), kTraces[index]);
  }
}

TEST(TraceTest, AMillionFilesFit) {
  const TraceSet set =
      DecodeTraceBundle(EncodeTraceBundle({MakeLargeSet(1'000'000, 4)})).value().set;
  EXPECT_EQ(set.CountSteps(), 1'250'000);
  EXPECT_FALSE(set.traces[0].attributes.is_truncated);
}

TEST(TraceTest, Version1KeepsAllReadsOfATraceThatExceedsItsLimit) {
  const std::string bytes = EncodeTraceBundle({MakeLargeSet(240'000, 4)});
  EXPECT_EQ(DecodeTraceBundle(bytes).value().set.CountSteps(), 300'000);
  const std::vector<TraceSet::Step> steps = DecodeVersion1(bytes).traces.at(0).steps;
  EXPECT_EQ(steps.size(), kMaxProfileSteps);
  EXPECT_EQ(std::ranges::count(steps, StepKind::kRead, &TraceSet::Step::kind), 240'000);
}

TEST(TraceTest, TruncatesATraceThatExceedsTheSizeOfAMessage) {
  const TraceSet set =
      DecodeTraceBundle(EncodeTraceBundle({MakeLargeSet(80'000, 200)})).value().set;
  EXPECT_GT(set.CountSteps(), 50'000);
  EXPECT_TRUE(set.traces[0].attributes.is_truncated);
}

TEST(TraceTest, SamplesTheSmallFilesOfATraceThatExceedsTheSizeOfAMessage) {
  constexpr size_t kFileCount = 120'000;
  TraceSet original = MakeLargeSet(kFileCount, 150);
  const uint32_t large_index = original.traces[0].steps.back().path_index;
  original.paths.SetFileSize(large_index, kMinUnsampledFileBytes);
  const TraceSet set = DecodeTraceBundle(EncodeTraceBundle({original})).value().set;
  const auto& [steps, attributes] = set.traces.at(0);
  EXPECT_TRUE(attributes.is_sampled);
  EXPECT_FALSE(attributes.is_truncated);
  EXPECT_EQ(std::ranges::count(steps, StepKind::kAbsent, &TraceSet::Step::kind), kFileCount / 4);
  EXPECT_NEAR(std::ranges::count(steps, StepKind::kRead, &TraceSet::Step::kind),
              kFileCount / double{kSmallFilesPerSample}, kFileCount / 50.0);
  std::set<uint32_t> read_directories;
  for (const TraceSet::Step& step : steps) {
    if (step.kind == StepKind::kRead)
      read_directories.insert(set.paths.GetDirectory(step.path_index));
  }
  EXPECT_EQ(read_directories.size(), original.paths.directories().size());
  EXPECT_EQ(set.paths.GetPath(steps.back().path_index), original.paths.GetPath(large_index));
  EXPECT_EQ(ExpandTrace(DecodeTraceBundle(EncodeTraceBundle({set})).value().set, 0),
            ExpandTrace(set, 0));
}

TEST(TraceTest, NamesYieldToReadsAtTheLimit) {
  PathInterner paths;
  TraceSet::Member trace;
  trace.steps.resize(kMaxTraceSetSteps - 1,
                     InternStep(paths, {.path = "absent", .kind = StepKind::kAbsent}));
  const Profile reads = {{"a", 1, 0, 1}, {"b", 1, 0, 1}, {"c", 1, 0, 1}};
  for (const ProfileStep& read : reads) trace.steps.push_back(InternStep(paths, read));
  const TraceSet set = MakeTraceSet(paths.table(), {trace});
  ASSERT_EQ(set.CountSteps(), kMaxTraceSetSteps);
  EXPECT_TRUE(set.traces[0].attributes.is_truncated);
  for (size_t index = kMaxTraceSetSteps - reads.size(); const ProfileStep& read : reads) {
    EXPECT_EQ(set.ExpandStep(set.traces[0].steps[index++]), read);
  }
}

}  // namespace
}  // namespace zenith
