#include "publish/start_packs/fragment_matches.h"

#include <algorithm>
#include <set>

#include "base/logging.h"
#include "base/thread_pool.h"
#include "publish/deltas/match_finder.h"
#include "publish/spool_file.h"
#include "publish/start_packs/published_source.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

// Neighbouring fragments of one file, and the parts of its predecessor that they may match.
struct MatchTask {
  uint64_t ScaleOffset(uint64_t offset) const {
    return static_cast<uint64_t>(static_cast<double>(offset) * static_cast<double>(base->size) /
                                 static_cast<double>(fragments.front()->file->item.entry.size));
  }

  const Entry* base = nullptr;
  std::vector<Fragment*> fragments;
  std::vector<FileExtent> base_extents;  // In ascending order, and each with a block.
  // The offset of each of those in their concatenation, and then its size.
  std::vector<uint64_t> positions = {0};
  uint64_t spool_offset = 0;
};

bool HasSameContent(const Entry* published, const Fragment& fragment) {
  return published != nullptr && published->content_hash == fragment.file->item.entry.content_hash;
}

const Entry* SelectBase(const Fragment& fragment) {
  const Entry* replaced = fragment.file->base.get();
  const Entry* base = HasSameContent(replaced, fragment) || fragment.predecessor == nullptr
                          ? replaced
                          : fragment.predecessor;
  return base != nullptr && base->is_file() && base->size > 0 ? base : nullptr;
}

// Appends the part of `source` from `begin_offset` to `end_offset`, moved to `file_offset`.
void AppendMatch(const FileExtent& source, uint64_t begin_offset, uint64_t end_offset,
                 uint64_t file_offset, Matches& matches) {
  const auto block_offset =
      static_cast<uint32_t>(source.extent.block_offset + begin_offset - source.file_offset);
  if (!matches.empty()) {
    auto& [last_offset, last] = matches.back();
    if (last.block == source.extent.block && last_offset + last.length == file_offset &&
        last.block_offset + last.length == block_offset) {
      last.length += end_offset - begin_offset;
      return;
    }
  }
  matches.push_back({file_offset, {source.extent.block, block_offset, end_offset - begin_offset}});
}

// Appends the stored extents of a range of `file`, cut to that range.
void AppendFileRange(const TreeReader& reader, const Entry& file, uint64_t begin_offset,
                     uint64_t end_offset, Matches& matches) {
  if (begin_offset >= end_offset) return;
  // A corrupt predecessor only costs its matches.
  for (const FileExtent& next : reader.GetExtents(file, begin_offset, end_offset - begin_offset)
                                    .value_or(std::vector<FileExtent>())) {
    const uint64_t offset = std::max(begin_offset, next.file_offset);
    if (!next.extent.block) continue;
    AppendMatch(next, offset, std::min(end_offset, next.file_offset + next.extent.length), offset,
                matches);
  }
}

void ListBaseExtents(const TreeReader& reader, MatchTask& task) {
  const uint64_t size = task.fragments.front()->file->item.entry.size;
  const uint64_t size_change = std::max(size, task.base->size) - std::min(size, task.base->size);
  const uint64_t margin = std::min(kMinMatchMarginBytes + size_change, kMaxMatchMarginBytes);
  uint64_t end_offset = 0;
  for (const Fragment* fragment : task.fragments) {
    const uint64_t scaled_offset = task.ScaleOffset(fragment->offset);
    const uint64_t offset = std::max(end_offset, scaled_offset - std::min(scaled_offset, margin));
    end_offset = std::min(scaled_offset + fragment->size + margin, task.base->size);
    AppendFileRange(reader, *task.base, offset, end_offset, task.base_extents);
    end_offset = std::max(offset, end_offset);
  }
}

// An unchanged fragment needs no task: its predecessor's extents are its matches.
std::vector<MatchTask> PlanTasks(const TreeReader& reader, std::span<Fragment> fragments) {
  std::vector<Fragment*> changed_fragments;
  uint64_t total_bytes = 0;
  for (Fragment& fragment : fragments) {
    const Entry* base = SelectBase(fragment);
    if (!fragment.copies.empty() || base == nullptr || fragment.size < 2 * kScanWindowBytes)
      continue;
    if ((total_bytes += fragment.size) > kMaxDeltaBytes) break;
    if (HasSameContent(base, fragment)) {
      AppendFileRange(reader, *base, fragment.offset, fragment.offset + fragment.size,
                      fragment.matches);
    } else {
      changed_fragments.push_back(&fragment);
    }
  }
  std::ranges::sort(changed_fragments, {}, [](const Fragment* fragment) {
    return std::pair(fragment->file, fragment->offset);
  });
  std::vector<MatchTask> tasks;
  for (Fragment* fragment : changed_fragments) {
    const Fragment* first = tasks.empty() ? nullptr : tasks.back().fragments.front();
    if (first == nullptr || first->file != fragment->file ||
        fragment->offset - first->offset >= kSegmentBytes) {
      tasks.push_back({SelectBase(*fragment)});
    }
    tasks.back().fragments.push_back(fragment);
  }
  return tasks;
}

// Also leases the packs, and removes the extents in those that the origin has lost.
Status DownloadBases(OriginClient& origin, std::span<MatchTask> tasks, File& spool) {
  std::set<ObjectRef> packs;
  for (const MatchTask& task : tasks) {
    for (const FileExtent& next : task.base_extents) packs.insert(next.extent.block->pack);
  }
  ZENITH_ASSIGN_OR_RETURN(const auto lost_packs,
                          origin.FindMissingObjects(std::vector(packs.begin(), packs.end())));
  std::vector<FileExtent> spooled_extents;
  for (uint64_t spool_size = 0; MatchTask & task : tasks) {
    std::erase_if(task.base_extents, [&](const FileExtent& next) {
      return std::ranges::binary_search(lost_packs, next.extent.block->pack);
    });
    task.spool_offset = spool_size;
    for (const auto& [file_offset, extent] : task.base_extents) {
      spooled_extents.push_back({spool_size, extent});
      spool_size += extent.length;
      task.positions.push_back(spool_size - task.spool_offset);
    }
  }
  return DownloadExtents(origin, spooled_extents, spool);
}

void KeepLongestMatches(size_t max_count, std::vector<Match>& matches) {
  if (matches.size() <= max_count) return;
  std::ranges::stable_sort(matches, std::greater(), &Match::length);
  matches.resize(max_count);
  std::ranges::sort(matches, {}, &Match::offset);
}

// Returns the position in the task's concatenated base that corresponds to `offset` in the file.
uint64_t GetExpectedPosition(const MatchTask& task, uint64_t offset) {
  const uint64_t base_offset = task.ScaleOffset(offset);
  const size_t count =
      std::ranges::upper_bound(task.base_extents, base_offset, {}, &FileExtent::file_offset) -
      task.base_extents.begin();
  if (count == 0) return 0;
  return task.positions[count - 1] + base_offset - task.base_extents[count - 1].file_offset;
}

Status RunTask(const MatchTask& task, File& spool) {
  std::string base(task.positions.back(), '\0');
  ZENITH_ASSIGN_OR_RETURN(const size_t base_size, spool.ReadAt(task.spool_offset, base));
  MatchFinder finder(std::string_view(base).substr(0, base_size));
  std::string content;
  for (Fragment* fragment : task.fragments) {
    content.resize(fragment->size);
    ZENITH_RETURN_IF_ERROR(fragment->file->item.content->Read(fragment->offset, content));
    auto matches = finder.FindMatches(content, GetExpectedPosition(task, fragment->offset));
    KeepLongestMatches(kMinMatchCount + fragment->size / kBytesPerMatch, matches);
    for (auto [offset, position, length] : matches) {
      size_t index =
          std::ranges::upper_bound(task.positions, position) - task.positions.begin() - 1;
      for (; length > 0; ++index) {
        const FileExtent& source = task.base_extents[index];
        const uint64_t base_offset = source.file_offset + position - task.positions[index];
        const uint64_t size = std::min(length, task.positions[index + 1] - position);
        AppendMatch(source, base_offset, base_offset + size, fragment->offset + offset,
                    fragment->matches);
        offset += size;
        position += size;
        length -= size;
      }
    }
    PreserveScanWindows(content, fragment->offset, fragment->matches);
  }
  return OkStatus();
}

}  // namespace

Status FindFragmentMatches(const DraftStore& draft, int thread_count,
                           std::span<Fragment> fragments) {
  std::vector<MatchTask> tasks = PlanTasks(draft.reader(), fragments);
  if (tasks.empty()) return OkStatus();
  ZENITH_RETURN_IF_ERROR(RunInParallel(tasks.size(), thread_count, [&](size_t index) {
    ListBaseExtents(draft.reader(), tasks[index]);
    return OkStatus();
  }));
  const StatusOr<std::unique_ptr<File>> spool = CreateSpoolFile();
  const Status status = spool.ok() ? DownloadBases(draft.origin(), tasks, **spool) : spool.status();
  if (absl::IsCancelled(status)) return status;
  if (!status.ok()) {
    LogWarning("storing changed files whole, because their predecessors cannot be read: {}",
               status);
    return OkStatus();
  }
  return RunInParallel(tasks.size(), thread_count,
                       [&](size_t index) { return RunTask(tasks[index], **spool); });
}

Status PreserveFragmentWindows(std::span<Fragment* const> fragments, int thread_count) {
  return RunInParallel(fragments.size(), thread_count, [&](size_t index) -> Status {
    Fragment& fragment = *fragments[index];
    if (fragment.matches.empty()) return OkStatus();
    std::string content(fragment.size, '\0');
    ZENITH_RETURN_IF_ERROR(fragment.file->item.content->Read(fragment.offset, content));
    PreserveScanWindows(content, fragment.offset, fragment.matches);
    return OkStatus();
  });
}

}  // namespace zenith
