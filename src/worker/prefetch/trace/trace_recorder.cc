#include "worker/prefetch/trace/trace_recorder.h"

#include <algorithm>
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

// Merges those reads at `positions` that overlap or adjoin. The result takes the earliest position.
void MergeRanges(std::vector<uint32_t> positions, std::vector<TraceSet::Step>& steps) {
  std::ranges::sort(positions, {}, [&](uint32_t position) {
    return std::tie(steps[position].path_index, steps[position].offset);
  });
  TraceSet::Step* last = nullptr;
  for (const uint32_t position : positions) {
    TraceSet::Step* step = &steps[position];
    if (last != nullptr && last->path_index == step->path_index &&
        step->offset <= last->offset + last->length) {
      last->length = std::max(last->length, step->offset + step->length - last->offset);
      *step = *last;
      std::max(step, last)->length = 0;
      step = std::min(step, last);
    }
    last = step;
  }
  std::erase_if(steps, [](const TraceSet::Step& step) {
    return step.kind == StepKind::kRead && step.length == 0;
  });
}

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
  if (is_truncated()) return;
  LargeFile small_file;
  auto& [run, last_range_number] =
      step.file_size >= kMinSparseFileBytes ? large_files_[absl::HashOf(step.path)] : small_file;
  const uint64_t tolerance_bytes = step.length > kTracePageBytes ? kMaxReorderingBytes : 0;
  if (step.offset > run.end_offset + tolerance_bytes ||
      step.offset + tolerance_bytes < run.end_offset) {
    run = {step.offset, step.offset};
  }
  run.end_offset = std::max(run.end_offset, step.offset + step.length);

  const uint32_t path_index = InternStep(paths_, step).path_index;
  recorded_kinds_.resize(paths_.table().size());
  const auto kind = static_cast<uint32_t>(step.kind);
  if ((recorded_kinds_[path_index] >> kind & 1) != 0) return;
  ++step_count_;
  if (step.length == step.file_size) {
    recorded_kinds_[path_index] |= 1 << kind;
    steps_.push_back({path_index, kind});
    return;
  }
  const Range range{step.offset, step.offset + step.length};
  Range* last = last_range_number == 0 ? nullptr : &ranges_[last_range_number - 1];
  if (last != nullptr && range.begin_offset <= last->end_offset &&
      range.end_offset >= last->begin_offset) {
    *last = {std::min(last->begin_offset, range.begin_offset),
             std::max(last->end_offset, range.end_offset)};
    return;
  }
  ranges_.push_back(range);
  last_range_number = ranges_.size();
  steps_.push_back({path_index, kind, last_range_number});
}

uint64_t TraceRecorder::EstimateMemoryBytes() const {
  return paths_.EstimateMemoryBytes() + recorded_kinds_.size() + steps_.size() * sizeof(Step) +
         ranges_.size() * sizeof(Range) +
         large_files_.capacity() * (sizeof(size_t) + sizeof(LargeFile));
}

bool TraceRecorder::IsMostlyReadAhead(const ProfileStep& read) const {
  if (read.file_size < kMinSparseFileBytes) return false;
  const bool is_whole_window =
      read.length >= kWindowBytes || read.offset + read.length == read.file_size;
  if (read.offset == 0) return !is_whole_window && read.file_size >= kMinMappedFileBytes;
  if (!is_whole_window) return true;
  const auto found = large_files_.find(absl::HashOf(read.path));
  const Range run = found == large_files_.end() ? Range() : found->second.run;
  const uint64_t run_bytes = run.end_offset - run.begin_offset;
  const bool is_aligned = read.offset % kWindowBytes == 0;
  // The first window of a large read may not have been recorded yet.
  const bool is_sequential =
      run_bytes == 0
          ? is_aligned
          : run_bytes >= (run.begin_offset == 0 ? kMinInitialRunBytes : kMinInteriorRunBytes);
  return !is_sequential || read.offset < run.begin_offset ||
         read.offset > run.end_offset + (is_aligned ? kMaxReorderingBytes : kWindowBytes);
}

TraceSet TraceRecorder::BuildSet(std::span<const Step> recorded_steps) const {
  std::vector<TraceSet::Member> traces = {{.attributes = {.is_truncated = is_truncated()}}};
  std::vector<TraceSet::Step>& steps = traces.front().steps;
  steps.reserve(recorded_steps.size());
  std::vector<bool> is_read(paths_.table().size());
  std::vector<bool> has_ranges(is_read.size());
  for (const Step& step : recorded_steps) {
    if (static_cast<StepKind>(step.kind) == StepKind::kRead) is_read[step.path_index] = true;
    if (step.range_number != 0) has_ranges[step.path_index] = true;
  }
  std::vector<uint32_t> range_positions;
  for (const auto& [path_index, kind, range_number] : recorded_steps) {
    TraceSet::Step step{path_index, static_cast<StepKind>(kind)};
    if (step.kind == StepKind::kLookup && is_read[path_index]) continue;
    if (step.kind == StepKind::kRead) {
      const Range range = range_number == 0 ? Range{0, paths_.table().GetFileSize(path_index)}
                                            : ranges_[range_number - 1];
      step.offset = range.begin_offset;
      step.length = range.end_offset - range.begin_offset;
      if (has_ranges[path_index]) range_positions.push_back(steps.size());
    }
    steps.push_back(step);
  }
  MergeRanges(std::move(range_positions), steps);
  return MakeTraceSet(paths_.table(), std::move(traces));
}

}  // namespace zenith
