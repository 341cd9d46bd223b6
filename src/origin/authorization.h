// Who may do what, according to a key list.
#pragma once

#include <string>
#include <vector>

#include "format/change_set.h"
#include "format/key_list.h"

namespace zenith {

struct Principal {
  bool IsPublisher() const { return !prefixes.empty(); }
  bool OwnsWholeTree() const;

  // Recorded in the revision index. Keys with the same name are the same publisher.
  std::string name;
  // Empty for the root key, which may only change the key list.
  std::vector<TreePath> prefixes;
};

// Returns kUnauthenticated unless `signer` is a publisher key or the root key of `key_list`.
StatusOr<Principal> AuthenticateSigner(const KeyList& key_list, const PublicKey& signer);

// Each returns kPermissionDenied if `principal` lacks the right. A reserved path is
// kInvalidArgument.
Status AuthorizeWrite(const Principal& principal, const TreePath& path);
Status AuthorizePublishing(const Principal& principal);
Status AuthorizeGarbageCollection(const Principal& principal);
// Leaves out the rule for existing tags, which depends on the revision index.
Status AuthorizeChangeSet(const Principal& principal, const ChangeSet& change_set);

}  // namespace zenith
