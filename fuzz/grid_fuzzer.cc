// Feeds the decoders of site reports, and passes what they accept from a worker to the page.
#include "base/compression.h"
#include "grid/grid_page.h"
#include "grid/grid_table.h"
#include "grid/site_activity.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace zenith;
  constexpr int64_t kNow = 1'800'000'000;
  const std::string frame = Compress({data, size}, 1);
  GridTable table(DecodeGridState("ZGG1" + frame).value_or(GridState()), kNow);
  if (const auto report = DecodeWorkerReport("ZGW1" + frame, kNow); report.ok()) {
    SiteActivity activity(std::chrono::seconds(10), kNow);
    activity.AddWorkerReport(*report, "address", /*is_copy=*/false, kNow);
    SiteReport sum = activity.BeginReport(kNow);
    sum.site_name = sum.status.name = "name";
    ZENITH_CHECK(DecodeSiteReport(EncodeSiteReport(sum, kNow), kNow).ok());
  }
  if (const auto report = DecodeSiteReport("ZGS1" + frame, kNow); report.ok())
    table.AddReport(*report, kNow).IgnoreError();
  const GridState& state = table.GetState(1, kNow);
  ZENITH_CHECK(DecodeGridState(EncodeGridState(state, /*includes_usage=*/true)).ok());
  const std::vector<ReleaseAge> ages(1);
  const std::string page =
      RenderGridPage({"name", state, {}, std::vector<FoundRelease>(1), ages, 0, 1});
  ZENITH_CHECK(page.find("<script") == std::string::npos);
  return 0;
}
