#include "origin/authorization.h"

#include <algorithm>

namespace zenith {

bool Principal::OwnsWholeTree() const { return std::ranges::any_of(prefixes, &TreePath::empty); }

StatusOr<Principal> AuthenticateSigner(const KeyList& key_list, const PublicKey& signer) {
  if (const PublisherKey* publisher = key_list.FindPublisher(signer)) {
    return Principal{publisher->name, publisher->prefixes};
  }
  // The previous root key must be able to learn that its own rotation is confirmed. It cannot
  // install another key list, which needs the signature of the new root key.
  if (signer == key_list.root_key || signer == key_list.previous_root_key) {
    return Principal{"root key", {}};
  }
  return UnauthenticatedError("key {} is not a publisher key of repository {}", signer.ToHex(),
                              key_list.repository_name);
}

Status AuthorizePublishing(const Principal& principal) {
  if (principal.IsPublisher()) return OkStatus();
  return PermissionDeniedError("the root key may only change keys; use a publisher key");
}

Status AuthorizeWrite(const Principal& principal, const TreePath& path) {
  ZENITH_RETURN_IF_ERROR(AuthorizePublishing(principal));
  if (!path.empty() && path.front() == kReservedRootName) {
    return InvalidArgumentError("cannot write {}: the name {} is reserved at the root",
                                Quote(FormatTreePath(path)), kReservedRootName);
  }
  std::string allowed_paths;
  for (const TreePath& prefix : principal.prefixes) {
    if (HasPathPrefix(path, prefix)) return OkStatus();
    allowed_paths += (allowed_paths.empty() ? "" : ", ") + Quote(FormatTreePath(prefix));
  }
  return PermissionDeniedError("publisher {} may not write {}, only below {}",
                               Quote(principal.name), Quote(FormatTreePath(path)), allowed_paths);
}

Status AuthorizeGarbageCollection(const Principal& principal) {
  if (principal.OwnsWholeTree()) return OkStatus();
  return PermissionDeniedError(
      "garbage collection needs a publisher key for the whole tree, "
      "which {} is not",
      Quote(principal.name));
}

Status AuthorizeChangeSet(const Principal& principal, const ChangeSet& change_set) {
  for (const Operation& operation : change_set.operations) {
    if (operation.EditsTree()) {
      ZENITH_RETURN_IF_ERROR(AuthorizeWrite(principal, operation.path));
    } else if (operation.type == Operation::Type::kExpireRevisions) {
      ZENITH_RETURN_IF_ERROR(AuthorizeGarbageCollection(principal));
    } else if (operation.type == Operation::Type::kSetFormatVersion && !principal.OwnsWholeTree()) {
      return PermissionDeniedError(
          "a format upgrade needs a publisher key for the whole tree, which {} is not",
          Quote(principal.name));
    } else if (operation.type != Operation::Type::kSetKeyList) {  // Signed by the root key itself.
      ZENITH_RETURN_IF_ERROR(AuthorizePublishing(principal));
    }
  }
  return OkStatus();
}

}  // namespace zenith
