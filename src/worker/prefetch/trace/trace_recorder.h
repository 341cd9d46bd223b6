// Turns the accesses of one job into a trace.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <vector>

#include "format/trace.h"
#include "worker/prefetch/access_observer.h"

namespace zenith {

ProfileStep MakeStep(const Access& access);

// Paths start at the root and have no leading slash. Takes about 45 bytes and the name for each
// small file. Not thread-safe.
class TraceRecorder {
 public:
  // Before merging, which halves the steps of a job that looks up and reads many files.
  static constexpr size_t kMaxStepCount = 2 * kMaxTraceSetSteps;

  void RecordStep(const ProfileStep& step);

  // True if `read` probably serves one page fault, so that most of it is the kernel's read-ahead.
  bool IsMostlyReadAhead(const ProfileStep& read) const;

  // Returns one trace. Merges the adjacent reads of each file, and leaves out the lookups of files
  // that are read.
  TraceSet BuildSet() const { return BuildSet(steps_); }
  // Like BuildSet, for the steps since the last call.
  TraceSet TakeNewSteps() {
    return BuildSet(std::span(steps_).subspan(std::exchange(taken_count_, steps_.size())));
  }

  // Repetitions of a whole read or of a metadata step do not count.
  size_t step_count() const { return step_count_; }
  bool is_truncated() const { return steps_.size() == kMaxStepCount; }
  uint64_t EstimateMemoryBytes() const;

 private:
  struct Step {
    uint32_t path_index = 0;
    uint32_t kind : 2 = 0;
    // For a read of a part of a file: one more than its index in ranges_. Otherwise 0.
    uint32_t range_number : 30 = 0;
  };
  struct Range {
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
  };
  struct LargeFile {
    Range run;                       // The latest run of reads in ascending order.
    uint32_t last_range_number = 0;  // As in Step. Adjacent reads extend that range.
  };

  TraceSet BuildSet(std::span<const Step> recorded_steps) const;

  PathInterner paths_;
  // By path. Bit i is set once it has a step of StepKind i that is no partial read.
  std::vector<uint8_t> recorded_kinds_;
  std::vector<Step> steps_;
  std::vector<Range> ranges_;
  absl::flat_hash_map<size_t, LargeFile> large_files_;  // By the hash of the path.
  size_t step_count_ = 0;
  size_t taken_count_ = 0;  // Of steps_.
};

}  // namespace zenith
