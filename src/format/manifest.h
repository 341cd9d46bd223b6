// The manifest: the one mutable file of a repository, which names its current revision.
#pragma once

#include <string>
#include <string_view>

#include "base/signing.h"
#include "format/object_ref.h"

namespace zenith {

inline constexpr uint64_t kMaxManifestBytes = 4 * kKiB;
inline constexpr uint64_t kMaxLifetimeSeconds = 365 * 24 * 3600;

struct Manifest {
  friend bool operator==(const Manifest&, const Manifest&) = default;

  std::string repository_name;
  uint64_t revision = 0;
  ObjectRef root;  // A root catalog whose entry is a directory.
  int64_t publish_unix_seconds = 0;
  uint64_t lifetime_seconds = 60;  // From 1 to kMaxLifetimeSeconds.
  ObjectRef key_list;
  uint64_t key_list_number = 1;
  ObjectRef revision_index;  // Includes this revision.
  // The revision that last changed the purge list (catalog/purge_list.h), and its root catalog,
  // which `revision_index` reaches. 0 and empty if nothing was purged.
  uint64_t purge_revision = 0;
  ObjectRef purge_list;
  PublicKey signing_key;  // Set by DecodeManifest; EncodeManifest takes it from its key.
  // No catalog that it reaches has a higher one. A program that reads only lower ones refuses it.
  uint64_t format_version = 1;
};

// 1 to 255 characters of [A-Za-z0-9._-].
Status ValidateRepositoryName(std::string_view name);

std::string EncodeManifest(const Manifest& manifest, const PrivateKey& signing_key);

// Checks that the key named in the manifest signed it, but NOT that anyone trusts that key: use
// VerifyManifest (format/trust.h) for that.
StatusOr<Manifest> DecodeManifest(std::string_view bytes);

}  // namespace zenith
