#include "worker/revision/record_directory.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "base/confined_file_system.h"
#include "worker/revision/trust_store.h"

namespace zenith {
namespace {

constexpr std::string_view kStorePrefix = "store-";
// Each tag and each list of URLs that pilots use adds a mount ID.
constexpr size_t kMaxMountCount = 256;

std::vector<std::string> ListNames(FileSystem& file_system, const std::string& directory) {
  return file_system.ListDirectory(directory).value_or(std::vector<std::string>());
}

// Creates the file `key` + `suffixes[0]` in `directory`, unless a name with one of `suffixes` has
// another key. Takes no lock, which a stopped process could hold. Two concurrent claims may both
// fail.
bool ClaimDirectory(FileSystem& file_system, const std::string& directory, const std::string& key,
                    const std::vector<std::string_view>& suffixes) {
  const auto is_taken = [&] {
    return std::ranges::any_of(ListNames(file_system, directory), [&](const std::string& name) {
      const auto has_suffix = [&](std::string_view suffix) { return name.ends_with(suffix); };
      return std::ranges::any_of(suffixes, has_suffix) && !name.starts_with(key);
    });
  };
  if (is_taken()) return false;
  const std::string path = fmt::format("{}/{}{}", directory, key, suffixes.front());
  // The first write of a manifest reports a failure of these.
  file_system.CreateDirectories(directory).IgnoreError();
  file_system.OpenFile(path, OpenMode::kReadWrite).IgnoreError();
  if (!is_taken()) return true;
  file_system.RemoveFile(path).IgnoreError();
  return false;
}

// Returns the directory at or below `base` with the newest manifest that `trusted_root` verifies.
std::optional<std::string> FindRepositoryDirectory(FileSystem& file_system, const std::string& base,
                                                   const PublicKey& trusted_root) {
  std::vector<std::string> directories = {base};
  // After a rotation of the root key, the records are under an earlier key.
  for (const std::string& key : ListNames(file_system, base + "/repositories"))
    directories.push_back(fmt::format("{}/repositories/{}", base, key));
  std::sort(directories.begin() + 1, directories.end());
  std::optional<VerifiedManifest> newest;
  std::optional<std::string> selected;
  for (const std::string& directory : directories) {
    auto record =
        TrustStore(file_system, directory + "/trust", trusted_root).Load().value_or(std::nullopt);
    if (!IsNewerRecord(record, newest)) continue;
    newest = std::move(record);
    selected = directory;
  }
  return selected;
}

std::string SelectRepositoryDirectory(FileSystem& file_system, const std::string& base,
                                      const PublicKey& trusted_root) {
  if (auto directory = FindRepositoryDirectory(file_system, base, trusted_root))
    return *std::move(directory);
  const std::string key = trusted_root.ToHex().substr(0, 16);
  const bool is_first =
      std::ranges::count(ListNames(file_system, base + "/repositories"), key) == 0 &&
      ClaimDirectory(file_system, base + "/trust", key, {".claim", ".manifest"});
  return is_first ? base : fmt::format("{}/repositories/{}", base, key);
}

std::string ShortenIdentity(std::string_view text) {
  return ComputeHash(text).ToHex().substr(0, 32);
}

std::string DescribeSources(const ClientOptions& options) {
  std::set<std::string_view> urls;
  for (const std::string& list : options.fetch.replica_urls) {
    for (const std::string_view url : SplitText(list, ','))
      urls.insert(url.substr(0, url.find_last_not_of('/') + 1));
  }
  return fmt::format("{} {}", fmt::join(urls, ","), options.follows_published_replicas);
}

}  // namespace

std::string ComputePilotId(const ClientOptions& options) {
  return ShortenIdentity(fmt::format("{} {}", DescribeSources(options), options.tag));
}

std::string ComputeMountId(const ClientOptions& options, const std::string& mount_point,
                           const std::string& store_directory) {
  const bool has_prefix = !store_directory.empty() && !options.is_default_cache;
  return std::string(has_prefix ? kStorePrefix : "") +
         (options.is_pilot ? ComputePilotId(options)
                           : ShortenIdentity(Quote(mount_point) + Quote(store_directory)));
}

bool IsStoreInSharedCache(std::string_view mount_id) { return mount_id.starts_with(kStorePrefix); }

RecordDirectories SelectRecordDirectories(FileSystem& file_system, const ClientOptions& options) {
  const PublicKey& root = options.trusted_root;
  const std::string repository =
      SelectRepositoryDirectory(file_system, options.cache_directory, root);
  if (options.mount_id.empty()) return {repository, repository};
  const std::string base = fmt::format("{}/mounts/{}", options.cache_directory, options.mount_id);
  if (const auto directory = FindRepositoryDirectory(file_system, base, root))
    return {repository, *directory};
  const bool is_first =
      !IsStoreInSharedCache(options.mount_id) &&
      ClaimDirectory(file_system, repository + "/trust", options.mount_id, {".mount"});
  if (!is_first) return {repository, SelectRepositoryDirectory(file_system, base, root)};
  return {repository, repository, fmt::format("{}/trust/{}.mount", repository, options.mount_id)};
}

std::vector<std::string> ListOtherRecordDirectories(FileSystem& file_system,
                                                    const ClientOptions& options,
                                                    const RecordDirectories& own) {
  std::vector<std::string> directories = {own.repository};
  const std::string parent = options.cache_directory + "/mounts";
  for (const std::string& id : ListNames(file_system, parent)) {
    if (IsStoreInSharedCache(id)) continue;
    const std::string base = fmt::format("{}/{}", parent, id);
    if (auto directory = FindRepositoryDirectory(file_system, base, options.trusted_root))
      directories.push_back(*std::move(directory));
  }
  std::erase(directories, own.mount);
  return directories;
}

void PruneRecordDirectories(const ClientOptions& options) {
  const auto file_system = MakeConfinedFileSystem(options.cache_directory);
  const std::string parent = options.cache_directory + "/mounts";
  std::vector<std::string> ids = ListNames(*file_system, parent);
  if (ids.size() <= kMaxMountCount) return;
  std::erase(ids, options.mount_id);
  std::multimap<std::filesystem::file_time_type, std::string> paths_by_time;
  std::error_code error;
  for (const std::string& id : ids) {
    const std::string path = fmt::format("{}/{}", parent, id);
    auto write_time = std::filesystem::last_write_time(path, error);
    for (std::filesystem::recursive_directory_iterator entry(path, error), end; entry != end;
         entry.increment(error)) {
      write_time = std::max(write_time, entry->last_write_time(error));
    }
    paths_by_time.emplace(write_time, path);
  }
  for (; paths_by_time.size() > kMaxMountCount * 3 / 4; paths_by_time.erase(paths_by_time.begin()))
    std::filesystem::remove_all(paths_by_time.begin()->second, error);
}

}  // namespace zenith
