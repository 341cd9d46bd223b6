#include "worker/job/mount_metrics.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

TEST(MountMetricsTest, GroupsFamiliesAndLabelsEachSampleOnce) {
  const std::string text =
      "# HELP a_total A.\n# TYPE a_total counter\na_total 1\n"
      "# HELP b B.\n# TYPE b gauge\nb{repository=\"own\"} 2\nb{le=\"1\"} 3\n";
  const std::vector<MountMetrics> mounts = {
      {"/x", "x", text}, {"/y\"\\\n\xff", "y", "# TYPE a_total counter\na_total 4\n"}, {"/z"}};
  EXPECT_EQ(MergeMountMetrics(mounts),
            R"(# HELP zenith_mount_responding 1 if the mount has answered this scrape.
# TYPE zenith_mount_responding gauge
zenith_mount_responding{mount_point="/x",repository="x"} 1
zenith_mount_responding{mount_point="/y\"\\\n�",repository="y"} 1
zenith_mount_responding{mount_point="/z",repository=""} 0
# HELP a_total A.
# TYPE a_total counter
a_total{mount_point="/x",repository="x"} 1
a_total{mount_point="/y\"\\\n�",repository="y"} 4
# HELP b B.
# TYPE b gauge
b{mount_point="/x",repository="own"} 2
b{mount_point="/x",repository="x",le="1"} 3
)");
}

}  // namespace
}  // namespace zenith
