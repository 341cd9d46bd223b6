// The traces of one release on a worker, shared by the jobs of its mount.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "trace/trace_model.h"

namespace zenith {

enum class TraceOrigin { kLearned, kProfile, kLive };

struct ReleaseTraces {
  ReleaseTraces(std::string release_path, TraceBundle bundle, TraceOrigin origin);

  // `path` starts at the root. Returns the index of its listing, or else of its name.
  std::optional<uint32_t> FindPath(std::string_view path, bool is_listing) const;
  // Returns either index.
  std::optional<uint32_t> FindPath(std::string_view path) const;

  // Returns the first index and the end index of the units that a job's `step` touches.
  std::pair<uint32_t, uint32_t> FindUnits(const ProfileStep& step) const;

  // True if `read` is of a small file in a directory of a sampled trace.
  bool MayHaveOmitted(const ProfileStep& read) const;

  const std::string release;  // What the model's paths are relative to.
  // A profile's paths may come from an earlier release.
  const bool is_profile;
  // The next steps of one running job, for one other job.
  const bool is_live;
  const TraceModel model;
  const std::vector<ObjectRef> catalogs;
  // Path indexes by the hash of the masked path, where that is unique.
  const absl::flat_hash_map<size_t, std::optional<uint32_t>> masked_paths;
  const uint64_t memory_bytes =
      kKiB + model.EstimateMemoryBytes() + catalogs.size() * sizeof(ObjectRef) +
      masked_paths.capacity() * sizeof(decltype(masked_paths)::value_type);
  mutable std::atomic<uint64_t> replay_count = 0;  // The jobs that have started to replay them.
};

using ReleaseTracesPtr = std::shared_ptr<const ReleaseTraces>;

}  // namespace zenith
