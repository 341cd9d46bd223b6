#include "worker/prefetch/trace/trace_recorder.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "trace/trace_model.h"

namespace zenith {
namespace {

// A smaller file shares its block with others, so its pages are not worth a request each.
constexpr uint64_t kMinSparseFileBytes = 128 * kKiB;
// The kernel's read-ahead. A page fault gets less if some of the pages around it are cached.
constexpr uint64_t kWindowBytes = 128 * kKiB;
// A larger file is usually mapped, so the read-ahead after its header is mostly unused.
constexpr uint64_t kMinMappedFileBytes = kMiB;
// A run from offset 0 is sequential once it exceeds what a dynamic loader reads before it maps.
constexpr uint64_t kMinInitialRunBytes = 32 * kKiB;
// Page faults elsewhere in a library form shorter runs.
constexpr uint64_t kMinInteriorRunBytes = 512 * kKiB;
// The kernel's concurrent requests for a sequential reader arrive in any order.
constexpr uint64_t kMaxReorderingBytes = 2 * kMiB;
constexpr uint64_t kPathOverheadBytes = 96;

}  // namespace

ProfileStep MakeStep(const Access& access) {
  std::string path(access.path);
  if (access.kind == Access::Kind::kRead) {
    return {std::move(path), access.entry->size, access.offset, access.length};
  }
  if (access.kind == Access::Kind::kListing)
    return {.path = std::move(path), .kind = StepKind::kListing};
  return {.path = std::move(path), .kind = access.entry ? StepKind::kLookup : StepKind::kAbsent};
}

void TraceRecorder::RecordStep(const ProfileStep& step) {
  const auto [found, is_new] = states_by_path_.try_emplace(step.path);
  PathState& state = found->second;
  if (is_new) {
    state.index = paths_.size();
    paths_.push_back(&*found);
    memory_bytes_ += step.path.size() + kPathOverheadBytes;
  }
  steps_.push_back({state.index, step.kind, step.offset, step.length});
  memory_bytes_ += sizeof(TraceSet::Step);
  if (step.kind != StepKind::kRead) return;
  state.file_size = std::max(state.file_size, step.file_size);
  const uint64_t tolerance_bytes = step.length > kTracePageBytes ? kMaxReorderingBytes : 0;
  if (step.offset > state.run_end_offset + tolerance_bytes ||
      step.offset + tolerance_bytes < state.run_end_offset) {
    state.run_begin_offset = state.run_end_offset = step.offset;
  }
  state.run_end_offset = std::max(state.run_end_offset, step.offset + step.length);
}

bool TraceRecorder::IsMostlyReadAhead(const ProfileStep& read) const {
  if (read.file_size < kMinSparseFileBytes) return false;
  const bool is_whole_window =
      read.length >= kWindowBytes || read.offset + read.length == read.file_size;
  if (read.offset == 0) return !is_whole_window && read.file_size >= kMinMappedFileBytes;
  if (!is_whole_window) return true;
  const auto found = states_by_path_.find(read.path);
  const PathState state = found == states_by_path_.end() ? PathState() : found->second;
  const uint64_t run_bytes = state.run_end_offset - state.run_begin_offset;
  const bool is_aligned = read.offset % kWindowBytes == 0;
  // The first window of a large read may not have been recorded yet.
  const bool is_sequential =
      run_bytes == 0
          ? is_aligned
          : run_bytes >= (state.run_begin_offset == 0 ? kMinInitialRunBytes : kMinInteriorRunBytes);
  return !is_sequential || read.offset < state.run_begin_offset ||
         read.offset > state.run_end_offset + (is_aligned ? kMaxReorderingBytes : kWindowBytes);
}

Profile TraceRecorder::BuildSteps() const {
  std::vector<uint32_t> sorted(steps_.size());
  std::iota(sorted.begin(), sorted.end(), 0);
  std::ranges::sort(sorted, {}, [&](uint32_t index) {
    return std::tie(steps_[index].path_index, steps_[index].kind, steps_[index].offset);
  });
  // A merged step takes the position of its earliest part.
  std::vector<std::pair<uint32_t, TraceSet::Step>> merged;
  for (const uint32_t index : sorted) {
    const TraceSet::Step& step = steps_[index];
    if (!merged.empty() && merged.back().second.path_index == step.path_index) {
      auto& [position, last] = merged.back();
      if (last.kind == StepKind::kRead && step.kind == StepKind::kLookup) continue;
      if (last.kind == step.kind && step.offset <= last.offset + last.length) {
        last.length = std::max(last.length, step.offset + step.length - last.offset);
        position = std::min(position, index);
        continue;
      }
    }
    merged.emplace_back(index, step);
  }
  std::ranges::sort(merged, {}, [](const auto& item) { return item.first; });
  Profile profile;
  for (const auto& [position, step] : merged) {
    const auto& [path, state] = *paths_[step.path_index];
    profile.push_back({path, step.kind == StepKind::kRead ? state.file_size : 0, step.offset,
                       step.length, step.kind});
  }
  return profile;
}

}  // namespace zenith
