#pragma once

#include <cstdint>
#include <iosfwd>
#include <string>
#include <vector>

#include "base/status.h"

namespace zenith::bench {

// One step of a job. Its digest covers everything that the step observes.
struct Operation {
  enum class Type : char {
    kRead = 'r',   // Reads a whole file.
    kMap = 'm',    // Maps a file and reads a twentieth of its pages, in short random runs.
    kProbe = 'p',  // Calls stat on a path that usually does not exist.
    kList = 'l',   // Lists a directory.
  };

  Type type = Type::kRead;
  std::string path;  // Relative to the root of the job.
  uint64_t expected_digest = 0;
};

// A plan is stored as one line per operation: type, digest and C-escaped path.
using Plan = std::vector<Operation>;

void WritePlan(const Plan& plan, std::ostream& output);
StatusOr<Plan> ReadPlan(const std::string& path);

// Writes the reads of `plan` on the source tree `root` as an access profile.
Status WriteProfile(const std::string& root, const Plan& plan, std::ostream& output);

// Executes `plan` on the source tree `root` and records the digests.
Status RecordDigests(const std::string& root, Plan& plan);

// Executes `plan` `pass_count` times under `root`. Fails at the first digest that differs.
Status ExecutePlan(const std::string& root, const Plan& plan, int thread_count,
                   uint64_t pass_count);

// Returns the size of the distinct files that `plan` reads, each compressed with zstd at level 3.
StatusOr<uint64_t> MeasureCompressedSize(const std::string& root, const Plan& plan);

}  // namespace zenith::bench
