// Creation of a repository and of key files.
#pragma once

#include <cstdint>
#include <string>

#include "base/file_system.h"
#include "base/signing.h"
#include "format/entry_metadata.h"
#include "format/manifest.h"

namespace zenith {

struct InitializeOptions {
  std::string directory;
  std::string repository_name;
  std::string key_directory;
  uint64_t lifetime_seconds = Manifest().lifetime_seconds;
  uint64_t format_version = kNewestFormatVersion;
};

// Creates revision 0, an empty tree, and NAME.key and NAME.pub for the names root, signing,
// publisher and replica. It overwrites nothing: an existing manifest or key file is kAlreadyExists.
Status InitializeRepository(FileSystem& file_system, const InitializeOptions& options);

// Returns `private_key_path` with ".pub" in place of, or else after, ".key".
std::string MakePublicKeyPath(const std::string& private_key_path);

// Durably creates a new private key at `path`, and its public key beside it. Overwrites neither.
StatusOr<PrivateKey> GenerateKeyFiles(const std::string& path);

}  // namespace zenith
