// The changes that `zenith key` and `zenith replicas` make to a key list. Each refuses a result
// that would lock the repository or give one key two roles.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "format/key_list.h"

namespace zenith {

// Returns the unchanged successor of `list`, which is stored as `list_object`.
KeyList MakeNextKeyList(KeyList list, const ObjectRef& list_object);

// Adds a key or, if it is a publisher key already, replaces its name and prefixes.
Status AddPublisherKey(KeyList& list, PublisherKey publisher);

// The origin signs with the last listed key that it holds, so it changes to `key` at once if it
// can.
Status AddSigningKey(KeyList& list, const PublicKey& key);

// Removes a publisher key, or a signing key, whose manifests above `last_valid_revision` become
// void. The last signing key cannot be removed.
Status RevokeKey(KeyList& list, const PublicKey& key, uint64_t last_valid_revision);

// Gives `new_key` the name and prefixes of the publisher key `old_key`, and removes that.
Status ReplacePublisherKey(KeyList& list, const PublicKey& old_key, const PublicKey& new_key);

Status ReplaceRootKey(KeyList& list, const PublicKey& new_root_key);

// Adds and removes normalized URLs. The new serial is at least `unix_seconds`, so that it also
// exceeds that of a change which a restored origin has lost.
Status ChangeReplicas(PublishedReplicas& replicas, const std::vector<std::string>& added_urls,
                      const std::vector<std::string>& removed_urls, uint64_t unix_seconds);

}  // namespace zenith
