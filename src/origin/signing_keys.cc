#include "origin/signing_keys.h"

#include <algorithm>
#include <filesystem>

namespace zenith {
namespace {

constexpr size_t kMaxKeyCount = 1024;

StatusOr<std::filesystem::path> ResolvePath(const std::string& path) {
  std::error_code error;
  std::filesystem::path resolved = std::filesystem::absolute(path, error);
  if (!error) resolved = std::filesystem::weakly_canonical(resolved, error);
  if (error) return ErrnoError(error.value(), "cannot resolve " + Quote(path));
  return resolved;
}

}  // namespace

Status CheckKeyIsNotServed(const std::string& key_path, const std::string& served_directory) {
  ZENITH_ASSIGN_OR_RETURN(const std::filesystem::path key, ResolvePath(key_path));
  ZENITH_ASSIGN_OR_RETURN(const std::filesystem::path directory, ResolvePath(served_directory));
  if (*key.lexically_relative(directory).begin() == "..") return OkStatus();
  return InvalidArgumentError(
      "{} is inside the repository directory {}, which a web server may serve; keep private keys "
      "outside it",
      Quote(key_path), Quote(served_directory));
}

Status SigningKeys::LoadFiles() {
  Status status;
  for (const std::string& path : paths_) {
    StatusOr<PrivateKey> key = PrivateKey::Load(path);
    status.Update(key.status());
    const MutexLock lock(mutex_);
    if (key.ok() && keys_.size() < kMaxKeyCount &&
        std::ranges::find(keys_, key->public_key(), &PrivateKey::public_key) == keys_.end()) {
      keys_.push_back(*std::move(key));
    }
  }
  return status;
}

std::vector<PrivateKey> SigningKeys::GetKeys() const {
  const MutexLock lock(mutex_);
  return keys_;
}

StatusOr<PrivateKey> SigningKeys::SelectKey(const KeyList& key_list) {
  // The keys of a file that has become unreadable stay in memory.
  const Status load_status = LoadFiles();
  const std::vector<PrivateKey> keys = GetKeys();
  for (auto listed = key_list.signing_keys.rbegin(); listed != key_list.signing_keys.rend();
       ++listed) {
    const auto key = std::ranges::find(keys, *listed, &PrivateKey::public_key);
    if (key != keys.end()) return *key;
  }
  return FailedPreconditionError(
      "none of the origin's --key files holds a signing key of key list {} of repository {}{}{}",
      key_list.number, key_list.repository_name, load_status.ok() ? "" : ": ",
      GetMessage(load_status));
}

}  // namespace zenith
