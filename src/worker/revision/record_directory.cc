#include "worker/revision/record_directory.h"

#include <algorithm>

#include "worker/revision/trust_store.h"

namespace zenith {
namespace {

std::vector<std::string> ListNames(FileSystem& file_system, const std::string& directory) {
  return file_system.ListDirectory(directory).value_or(std::vector<std::string>());
}

// Takes no lock, which a stopped process could hold. Two concurrent claims may both fail.
bool ClaimDirectory(FileSystem& file_system, const std::string& directory, const std::string& key) {
  const auto is_taken = [&] {
    return std::ranges::any_of(ListNames(file_system, directory), [&](const std::string& name) {
      return (name.ends_with(".manifest") || name.ends_with(".claim")) && !name.starts_with(key);
    });
  };
  if (is_taken()) return false;
  // The first write of a manifest reports a failure of these.
  file_system.CreateDirectories(directory).IgnoreError();
  file_system.OpenFile(fmt::format("{}/{}.claim", directory, key), OpenMode::kReadWrite)
      .IgnoreError();
  return !is_taken();
}

}  // namespace

std::string SelectRecordDirectory(FileSystem& file_system, const std::string& cache_directory,
                                  const PublicKey& trusted_root) {
  const std::string key = trusted_root.ToHex().substr(0, 16);
  const std::string parent = cache_directory + "/repositories/";
  const std::vector<std::string> keys = ListNames(file_system, cache_directory + "/repositories");
  std::vector<std::string> directories = {cache_directory};
  // After a rotation of the root key, the records are under an earlier key.
  for (const std::string& other_key : keys) directories.push_back(parent + other_key);
  std::sort(directories.begin() + 1, directories.end());
  std::optional<VerifiedManifest> newest;
  std::string selected;
  for (const std::string& directory : directories) {
    auto record =
        TrustStore(file_system, directory + "/trust", trusted_root).Load().value_or(std::nullopt);
    if (!IsNewerRecord(record, newest)) continue;
    newest = std::move(record);
    selected = directory;
  }
  if (newest) return selected;
  const bool is_first = std::ranges::count(keys, key) == 0 &&
                        ClaimDirectory(file_system, cache_directory + "/trust", key);
  return is_first ? cache_directory : parent + key;
}

}  // namespace zenith
