#include "worker/vfs/warm_use_finder.h"

#include <random>

#include "base/metrics.h"

namespace zenith {
namespace {

// Their events fit into inotify's default queue.
constexpr size_t kMaxWatchCount = 8000;
// These go to a random sample of the files of lower rank, so that any repeated use is found.
constexpr size_t kSampledWatchCount = 1000;
constexpr size_t kRankedWatchCount = kMaxWatchCount - kSampledWatchCount;

// Undoes GetPathInMount.
std::string_view GetPathInTree(std::string_view path) {
  if (!path.starts_with(kRevisionsDirectoryPath)) return path;
  return path.substr(path.find('/', kRevisionsDirectoryPath.size() + 1) + 1);
}

}  // namespace

std::vector<HeldFile> WarmUseFinder::EndRound() {
  const MutexLock lock(mutex_);
  const int64_t now = GetUnixSeconds();
  for (const HeldFile& file : watches_.RemoveWatches())
    context_.jobs().RecordUse(GetUsageKey(GetPathInTree(file.path)), now);

  std::vector<CachedFile> cached_files = context_.table().ListCachedFiles();
  std::ranges::sort(cached_files, std::greater(), &CachedFile::page_count);
  absl::flat_hash_map<std::string, uint64_t> page_counts;
  absl::flat_hash_map<std::string, size_t> file_counts;
  // By the rank of the file's size within its key, so that every key gets its share of the watches.
  std::multimap<size_t, HeldFile> ranked_files;
  std::vector<HeldFile> sampled_files;
  size_t candidate_count = 0;
  std::mt19937_64 generator(GetMonotonicTime().time_since_epoch().count());
  const auto offer_to_sample = [&](const auto& make_file) {
    const size_t index = generator() % ++candidate_count;
    if (sampled_files.size() < kSampledWatchCount) {
      sampled_files.push_back(make_file());
    } else if (index < kSampledWatchCount) {
      sampled_files[index] = make_file();
    }
  };
  for (const CachedFile& file : cached_files) {
    const std::optional<Node> node = context_.table().GetNodeByKey(file.key);
    if (!node || IsReservedPath(node->path)) continue;
    const std::string key(GetUsageKey(node->path));
    page_counts[key] += file.page_count;
    const size_t rank = file_counts[key]++;
    const auto make_file = [&] { return HeldFile{file.key, GetPathInMount(file, *node)}; };
    if (ranked_files.size() == kRankedWatchCount) {
      if (rank >= ranked_files.rbegin()->first) {
        offer_to_sample(make_file);
        continue;
      }
      offer_to_sample([&] { return ranked_files.rbegin()->second; });
      ranked_files.erase(std::prev(ranked_files.end()));
    }
    ranked_files.emplace(rank, make_file());
  }
  for (const auto& [key, page_count] : page_counts) {
    if (page_count > page_counts_[key]) context_.jobs().RecordUse(key, now);
  }
  page_counts_ = std::move(page_counts);
  std::vector<HeldFile> files;
  for (auto& [rank, file] : ranked_files) files.push_back(std::move(file));
  std::ranges::move(sampled_files, std::back_inserter(files));
  return files;
}

Status WarmUseFinder::BeginRound(const StatusOr<FileDescriptor>& mount_root,
                                 std::vector<HeldFile> files, FileHolder& holder) {
  static Gauge& gauge =
      GetGauge("zenith_mount_usage_watches", "Cached files whose next use the site will report.");
  const MutexLock lock(mutex_);
  const StatusOr<size_t> count = watches_.AddWatches(mount_root, std::move(files), holder);
  gauge.Set(static_cast<double>(count.value_or(0)));
  return count.status();
}

}  // namespace zenith
