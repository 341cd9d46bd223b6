#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "bench/tool/plan.h"

namespace zenith::bench {

enum class AccessPattern {
  // Loads packages (top-level directories) drawn by Zipf's law: most files of each, directory by
  // directory in no particular order, with listings and probes for missing names in between.
  kPackages,
  // The same, but maps the libraries and touches few of their pages, as real programs do.
  kMappedPackages,
  kScatter,     // Reads small files drawn uniformly from the whole tree.
  kSparseMmap,  // Maps the largest files and touches few of their pages.
  kAll,         // Reads every file.
  kListed,      // Reads the files named by the lines of standard input.
};

struct PlanOptions {
  AccessPattern pattern = AccessPattern::kPackages;
  // Plans with different seeds overlap in part. One seed chooses the same paths in every release.
  uint64_t seed = 1;
  uint64_t file_count = 20'000;
  uint64_t max_scattered_file_bytes = 256 * 1024;
};

// Chooses operations on the tree `root` and records their digests.
StatusOr<Plan> CreatePlan(const std::string& root, const PlanOptions& options);

}  // namespace zenith::bench
