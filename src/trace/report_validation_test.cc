#include "trace/report_validation.h"

#include <gmock/gmock.h>

#include "trace/testing/test_tree.h"

namespace zenith {
namespace {

std::vector<std::string> ListValidAbsentNames(bool is_sampled) {
  const TestTree tree({"lib/sampled.h", "lib/omitted.h", "other/unvisited.h"});
  Trace trace{MakeReads({"lib/sampled.h"}), {.is_sampled = is_sampled}};
  for (const std::string name : {"sampled", "omitted", "unvisited", "secret"})
    trace.steps.push_back({.path = "lib/" + name + ".h.gch", .kind = StepKind::kAbsent});
  TraceSet set = BuildTraceSet({{trace}});
  EXPECT_TRUE(ValidateTrace(tree.reader, tree.root, set).ok());
  std::vector<std::string> paths;
  for (const ProfileStep& step : ExpandTrace(set, 0).steps) {
    if (step.kind == StepKind::kAbsent) paths.push_back(step.path);
  }
  return paths;
}

TEST(ReportValidationTest, ASampledTraceKeepsAbsentNamesThatStemFromOmittedFiles) {
  EXPECT_THAT(ListValidAbsentNames(/*is_sampled=*/true),
              testing::ElementsAre("lib/sampled.h.gch", "lib/omitted.h.gch"));
  EXPECT_THAT(ListValidAbsentNames(/*is_sampled=*/false),
              testing::ElementsAre("lib/sampled.h.gch"));
}

}  // namespace
}  // namespace zenith
