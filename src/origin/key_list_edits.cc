#include "origin/key_list_edits.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr size_t kMaxPublisherNameBytes = 255;

Status CheckKeyIsUnused(const KeyList& list, const PublicKey& key) {
  const auto& revoked_keys = list.revoked_signing_keys;
  const char* role = nullptr;
  if (key == list.root_key) role = "the root key";
  if (list.HasSigningKey(key)) role = "a signing key";
  if (list.FindPublisher(key) != nullptr) role = "a publisher key";
  if (std::ranges::find(revoked_keys, key, &RevokedSigningKey::key) != revoked_keys.end()) {
    role = "a revoked signing key";
  }
  if (role == nullptr) return OkStatus();
  return AlreadyExistsError("key {} is already {}", key.ToHex(), role);
}

bool RemovePublisherKey(KeyList& list, const PublicKey& key) {
  return std::erase_if(list.publisher_keys,
                       [&key](const PublisherKey& publisher) { return publisher.key == key; }) > 0;
}

}  // namespace

KeyList MakeNextKeyList(KeyList list, const ObjectRef& list_object) {
  ++list.number;
  list.previous = list_object;
  list.previous_root_key.reset();
  return list;
}

Status AddPublisherKey(KeyList& list, PublisherKey publisher) {
  if (publisher.name.empty() || publisher.name.size() > kMaxPublisherNameBytes) {
    return InvalidArgumentError("publisher name {} must have 1 to {} bytes", Quote(publisher.name),
                                kMaxPublisherNameBytes);
  }
  if (publisher.prefixes.empty()) {
    return InvalidArgumentError("publisher {} needs a path prefix", Quote(publisher.name));
  }
  RemovePublisherKey(list, publisher.key);
  ZENITH_RETURN_IF_ERROR(CheckKeyIsUnused(list, publisher.key));
  list.publisher_keys.push_back(std::move(publisher));
  return OkStatus();
}

Status AddSigningKey(KeyList& list, const PublicKey& key) {
  ZENITH_RETURN_IF_ERROR(CheckKeyIsUnused(list, key));
  list.signing_keys.push_back(key);
  return OkStatus();
}

Status RevokeKey(KeyList& list, const PublicKey& key, uint64_t last_valid_revision) {
  if (RemovePublisherKey(list, key)) return OkStatus();
  if (!list.HasSigningKey(key)) {
    return NotFoundError("key {} is neither a publisher key nor a signing key", key.ToHex());
  }
  if (list.signing_keys.size() == 1) {
    return FailedPreconditionError("key {} is the only signing key; add another one first",
                                   key.ToHex());
  }
  std::erase(list.signing_keys, key);
  list.revoked_signing_keys.push_back({key, last_valid_revision});
  return OkStatus();
}

Status ReplacePublisherKey(KeyList& list, const PublicKey& old_key, const PublicKey& new_key) {
  const auto publisher = std::ranges::find(list.publisher_keys, old_key, &PublisherKey::key);
  if (publisher == list.publisher_keys.end()) {
    return NotFoundError("key {} is not a publisher key", old_key.ToHex());
  }
  ZENITH_RETURN_IF_ERROR(CheckKeyIsUnused(list, new_key));
  publisher->key = new_key;
  return OkStatus();
}

Status ReplaceRootKey(KeyList& list, const PublicKey& new_root_key) {
  ZENITH_RETURN_IF_ERROR(CheckKeyIsUnused(list, new_root_key));
  list.previous_root_key = std::exchange(list.root_key, new_root_key);
  return OkStatus();
}

Status ChangeReplicas(PublishedReplicas& replicas, const std::vector<std::string>& added_urls,
                      const std::vector<std::string>& removed_urls, uint64_t unix_seconds) {
  for (const std::string& url : added_urls) {
    std::erase(replicas.removed_urls, url);
    if (std::ranges::count(replicas.urls, url) == 0) replicas.urls.push_back(url);
  }
  for (const std::string& url : removed_urls) {
    if (std::erase(replicas.urls, url) + std::erase(replicas.removed_urls, url) == 0) {
      return NotFoundError("{} is not in `zenith replicas list`", url);
    }
    replicas.removed_urls.push_back(url);
    if (replicas.removed_urls.size() > kMaxRemovedReplicaCount) {
      replicas.removed_urls.erase(replicas.removed_urls.begin());
    }
  }
  if (replicas.urls.empty() || replicas.urls.size() > kMaxPublishedReplicaCount) {
    return FailedPreconditionError("the list would have {} replicas, but must have 1 to {}",
                                   replicas.urls.size(), kMaxPublishedReplicaCount);
  }
  replicas.serial = std::max(replicas.serial + 1, unix_seconds);
  return OkStatus();
}

}  // namespace zenith
