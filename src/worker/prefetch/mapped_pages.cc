#include "worker/prefetch/mapped_pages.h"

#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "worker/prefetch/slice_builder.h"

namespace zenith {
namespace {

// The kernel's fault_around_bytes, which only debugfs can change.
constexpr int64_t kFaultAroundBytes = 64 * kKiB;
// A smaller file is usually read, and inotify then proves its block.
constexpr uint64_t kMinProbedFileBytes = 128 * kKiB;

// Returns the largest distance between the page of a fault and another page that it maps.
int64_t GetMaxFaultDistance() {
  return std::max<int64_t>(kFaultAroundBytes / getpagesize() - 1, 0);
}

PageSpan FindBlockPages(const FileExtent& item, uint64_t file_size) {
  const uint64_t page_bytes = getpagesize();
  PageSpan pages{static_cast<int64_t>(item.file_offset / page_bytes),
                 static_cast<int64_t>(RoundUp(GetEndOffset(item), page_bytes) / page_bytes)};
  // No access outside the file maps a page.
  if (item.file_offset == 0) pages.begin_index -= GetMaxFaultDistance();
  if (GetEndOffset(item) == file_size) pages.end_index += GetMaxFaultDistance();
  return pages;
}

uint64_t GetEndIndex(const MappingProbe::Range& range) {
  return range.first_page_index + range.page_count;
}

// A block usually holds consecutive extents, and a longer span of pages proves it more often.
std::vector<ProbeTarget> MergeTargets(std::vector<ProbeTarget> targets) {
  std::ranges::sort(targets, {}, [](const ProbeTarget& target) {
    return std::tuple(target.range.file->key, target.keys, target.range.first_page_index);
  });
  std::vector<ProbeTarget> merged;
  for (ProbeTarget& target : targets) {
    ProbeTarget* last = merged.empty() ? nullptr : &merged.back();
    if (last == nullptr || last->range.file->key != target.range.file->key ||
        last->keys != target.keys || GetEndIndex(last->range) < target.range.first_page_index) {
      merged.push_back(std::move(target));
      continue;
    }
    last->range.page_count = std::max(GetEndIndex(last->range), GetEndIndex(target.range)) -
                             last->range.first_page_index;
    last->block_pages = {std::min(last->block_pages.begin_index, target.block_pages.begin_index),
                         std::max(last->block_pages.end_index, target.block_pages.end_index)};
  }
  return merged;
}

}  // namespace

std::vector<ProbeTarget> ListProbeTargets(std::span<const PageRange> ranges) {
  const uint64_t page_bytes = getpagesize();
  std::vector<ProbeTarget> targets;
  std::shared_ptr<const MappingProbe::File> file;
  for (const PageRange& range : ranges) {
    const Entry& entry = *range.file->entry;
    if (range.checkpoint_cache != nullptr || entry.size < kMinProbedFileBytes) continue;
    if (file == nullptr || file->key != range.file->node_key[0]) {
      file = std::make_shared<const MappingProbe::File>(
          MappingProbe::File{range.file->directory, entry.name, range.file->node_key[0]});
    }
    for (const FileExtent& item : range.extents) {
      // A partial page is left out, because the preload process itself maps it on older kernels.
      const uint64_t begin_index = std::max(item.file_offset, range.begin_offset) / page_bytes;
      const uint64_t end_index =
          std::min(RoundUp(GetEndOffset(item), page_bytes), range.end_offset) / page_bytes;
      if (!item.extent.block || end_index <= begin_index) continue;
      targets.push_back(
          {{file, begin_index, end_index - begin_index},
           FindBlockPages(item, entry.size),
           {item.extent.block->hash.GetPrefix(), item.extent.block->pack.hash.GetPrefix()}});
    }
  }
  return MergeTargets(std::move(targets));
}

bool HasAccessedPage(const ProbeTarget& target, std::span<const PageState> states) {
  const auto first_index = static_cast<int64_t>(target.range.first_page_index);
  for (auto end = states.begin(); end != states.end();) {
    const auto begin = std::find(end, states.end(), PageState::kMapped);
    end = std::find(begin, states.end(), PageState::kUnmapped);
    // Narrow this run to the pages whose fault must lie in `block_pages`. The pages that one fault
    // maps are consecutive, so no fault reaches across an unmapped page.
    PageSpan run{first_index + (begin - states.begin()), first_index + (end - states.begin())};
    if (begin == states.begin()) {
      run.begin_index =
          std::max(run.begin_index, target.block_pages.begin_index + GetMaxFaultDistance());
    }
    if (end == states.end())
      run.end_index = std::min(run.end_index, target.block_pages.end_index - GetMaxFaultDistance());
    if (run.begin_index < run.end_index) return true;
  }
  return false;
}

}  // namespace zenith
