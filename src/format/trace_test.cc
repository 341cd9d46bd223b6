#include "format/trace.h"

#include "base/testing/status_matchers.h"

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
  const TraceReport report = DecodeTraceReport(EncodeTraceReport({9, kObject, kTraces[0]})).value();
  EXPECT_EQ(report.report_id, 9);
  EXPECT_EQ(report.root, kObject);
  EXPECT_EQ(report.trace, kTraces[0]);
  const TraceIndex index = {{"app/2", kObject, "app/1"}, {"", kObject, std::nullopt}};
  EXPECT_EQ(DecodeTraceIndex(EncodeTraceIndex(index)).value(), index);
}

TEST(TraceTest, RefusesEveryTruncationAndOtherMessages) {
  const std::string bytes = EncodeTraceReport({9, kObject, kTraces[0]});
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THAT(DecodeTraceReport(bytes.substr(0, size)),
                HasError(StatusCode::kInvalidArgument, "trace report"));
  }
  EXPECT_THAT(DecodeTraceBundle(bytes), HasError(StatusCode::kInvalidArgument, "not a trace"));
}

TEST(TraceTest, RefusesInvalidPathsAndRanges) {
  for (const ProfileStep& step : Profile{
           {"/a", 1, 0, 1}, {"a/../b", 1, 0, 1}, {"", 1, 0, 1}, {"a", 1, 1, 0}, {"a", 4, 2, 3}}) {
    EXPECT_FALSE(DecodeTraceReport(EncodeTraceReport({1, kObject, {{step}}})).ok()) << step.path;
  }
}

TEST(TraceTest, EncodingStaysWithinTheLimits) {
  const Trace trace{Profile(kMaxProfileSteps + 1, {"a", 1, 0, 1})};
  EXPECT_EQ(DecodeTraceReport(EncodeTraceReport({1, kObject, trace})).value().trace.steps.size(),
            kMaxProfileSteps);
}

TEST(TraceTest, NamesYieldToReadsAtTheLimit) {
  Trace trace{Profile(kMaxProfileSteps - 1, {.path = "absent", .kind = StepKind::kAbsent})};
  const Profile reads = {{"a", 1, 0, 1}, {"b", 1, 0, 1}, {"c", 1, 0, 1}};
  trace.steps.insert(trace.steps.end(), reads.begin(), reads.end());
  const Profile steps = ExpandTrace(BuildTraceSet({{trace}}), 0).steps;
  ASSERT_EQ(steps.size(), kMaxProfileSteps);
  EXPECT_EQ(Profile(steps.end() - 3, steps.end()), reads);
}

}  // namespace
}  // namespace zenith
