#include "origin/traces/index_eviction.h"

#include <algorithm>
#include <array>
#include <queue>

namespace zenith {
namespace {

constexpr std::array kFields = {&IndexSize::release_count, &IndexSize::bundle_bytes,
                                &IndexSize::path_bytes};

IndexSize MeasureEntry(const TraceIndexEntry& entry) {
  return {1, entry.bundle.size,
          entry.release.size() + (entry.predecessor ? entry.predecessor->size() : 0)};
}

void AddSize(IndexSize& total, const IndexSize& size, int64_t sign) {
  for (const auto field : kFields) total.*field += sign * size.*field;
}

struct TopDirectory {
  IndexSize size;
  // A heap whose top is the least recently used release.
  std::vector<std::pair<int64_t, const TraceIndexEntry*>> releases;
};

}  // namespace

std::vector<std::string> SelectEvictedReleases(
    const ReleaseMap& releases, const IndexSize& limits,
    absl::FunctionRef<int64_t(const TraceIndexEntry&)> get_use_time) {
  IndexSize total;
  for (const auto& [release, entry] : releases) AddSize(total, MeasureEntry(entry), 1);
  if (std::ranges::all_of(kFields, [&](auto field) { return total.*field <= limits.*field; }))
    return {};

  const auto is_more_recent = [](const auto& left, const auto& right) {
    return std::tie(left.first, left.second->release) >
           std::tie(right.first, right.second->release);
  };
  std::map<std::string_view, TopDirectory> directories;
  for (const auto& [release, entry] : releases) {
    TopDirectory& directory = directories[std::string_view(release).substr(0, release.find('/'))];
    AddSize(directory.size, MeasureEntry(entry), 1);
    directory.releases.emplace_back(get_use_time(entry), &entry);
    std::ranges::push_heap(directory.releases, is_more_recent);
  }
  std::vector<std::string> evicted_releases;
  for (const auto field : kFields) {
    // Of equally large directories, the one with the least recently used release is first.
    std::priority_queue<std::tuple<uint64_t, int64_t, std::string_view>> queue;
    const auto enqueue_directory = [&](std::string_view name) {
      const auto& [size, entries] = directories[name];
      if (!entries.empty()) queue.emplace(size.*field, -entries.front().first, name);
    };
    for (const auto& [name, directory] : directories) enqueue_directory(name);
    while (total.*field > limits.*field) {
      const std::string_view name = std::get<2>(queue.top());
      queue.pop();
      auto& [size, entries] = directories[name];
      std::ranges::pop_heap(entries, is_more_recent);
      const TraceIndexEntry& entry = *entries.back().second;
      entries.pop_back();
      AddSize(size, MeasureEntry(entry), -1);
      AddSize(total, MeasureEntry(entry), -1);
      evicted_releases.push_back(entry.release);
      enqueue_directory(name);
    }
  }
  return evicted_releases;
}

}  // namespace zenith
