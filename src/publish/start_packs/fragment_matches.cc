#include "publish/start_packs/fragment_matches.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/thread_pool.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

// Fragments that are compared together, in the order that DeltaFinder requires.
using MatchTask = std::vector<Fragment*>;

bool HasSameContent(const Entry* published, const Fragment& fragment) {
  return published != nullptr && published->content_hash == fragment.file->item.entry.content_hash;
}

const Entry* SelectBase(const Fragment& fragment) {
  const Entry* replaced = fragment.file->base.get();
  const Entry* base = HasSameContent(replaced, fragment) || fragment.predecessor == nullptr
                          ? replaced
                          : fragment.predecessor;
  return CanBeDeltaBase(base) ? base : nullptr;
}

// An unchanged fragment needs no task: its predecessor's extents are its matches.
std::vector<Fragment*> SelectChangedFragments(const TreeReader& reader,
                                              std::span<Fragment> fragments) {
  std::vector<Fragment*> changed_fragments;
  uint64_t total_bytes = 0;
  for (Fragment& fragment : fragments) {
    const Entry* base = SelectBase(fragment);
    if (!fragment.copies.empty() || base == nullptr || fragment.size < kMinDeltaBytes) continue;
    if ((total_bytes += fragment.size) > kMaxDeltaBytes) break;
    if (HasSameContent(base, fragment)) {
      fragment.matches = ListStoredExtents(reader, *base, fragment.offset, fragment.size);
    } else {
      changed_fragments.push_back(&fragment);
    }
  }
  return changed_fragments;
}

// Files whose predecessors are neighbours in a pack share a task, which decodes their block once.
std::vector<MatchTask> PlanTasks(const TreeReader& reader, std::vector<Fragment*> fragments) {
  absl::flat_hash_map<const TracedFile*, std::pair<BlockRef, size_t>> file_ranks;
  for (const Fragment* fragment : fragments) {
    if (file_ranks.contains(fragment->file)) continue;
    const Matches first = ListStoredExtents(reader, *SelectBase(*fragment), 0, 1);
    const size_t index = file_ranks.size();
    file_ranks[fragment->file] = {first.empty() ? BlockRef() : *first.front().extent.block, index};
  }
  std::ranges::sort(fragments, {}, [&](const Fragment* fragment) {
    return std::tie(file_ranks.at(fragment->file), fragment->offset);
  });
  std::vector<MatchTask> tasks;
  uint64_t covered_bytes = 0;
  for (Fragment* fragment : fragments) {
    const Fragment* previous = tasks.empty() ? nullptr : tasks.back().back();
    const bool continues_file = previous != nullptr && previous->file == fragment->file;
    covered_bytes += continues_file ? fragment->offset - previous->offset : fragment->size;
    if (previous == nullptr || covered_bytes > (continues_file ? kSegmentBytes : kReadBatchBytes)) {
      tasks.emplace_back();
      covered_bytes = fragment->size;
    }
    tasks.back().push_back(fragment);
  }
  return tasks;
}

Status RunTask(DeltaFinder& finder, const MatchTask& task) {
  std::vector<std::string> contents(task.size());
  std::vector<DeltaTarget> targets;
  for (Fragment* fragment : task) {
    const SourceItem& item = fragment->file->item;
    std::string& content = contents[targets.size()];
    content.resize(fragment->size);
    ZENITH_RETURN_IF_ERROR(item.content->Read(fragment->offset, content));
    targets.push_back(
        {SelectBase(*fragment), item.entry.size, fragment->offset, content, &fragment->matches});
  }
  return finder.FindMatches(targets, Sampling::kCompareAll);
}

}  // namespace

Status FindFragmentMatches(const TreeReader& reader, DeltaFinder& finder, int thread_count,
                           std::span<Fragment> fragments) {
  const std::vector<MatchTask> tasks = PlanTasks(reader, SelectChangedFragments(reader, fragments));
  return RunInParallel(tasks.size(), thread_count,
                       [&](size_t index) { return RunTask(finder, tasks[index]); });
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
