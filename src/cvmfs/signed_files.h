// The two signed files of a CernVM-FS repository. A master key signs the whitelist, which lists the
// certificates that may sign the manifest.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cvmfs/content_hash.h"

namespace zenith::cvmfs {

struct Signature {
  std::string signed_text;  // The hash of the file's lines, which the parsers have checked.
  std::string bytes;
};

// .cvmfspublished
struct RepositoryManifest {
  std::string name;
  uint64_t revision = 0;
  uint64_t unix_seconds = 0;  // Of its signing, or 0 if it has no such line.
  // From the blacklists: clients refuse every lower revision.
  uint64_t min_allowed_revision = 0;
  ContentHash root_catalog;
  ContentHash certificate;
  std::optional<ContentHash> history;
  Signature signature;
};

// .cvmfswhitelist
struct Whitelist {
  std::string name;
  int64_t expiry_unix_seconds = 0;
  std::vector<ContentHash> fingerprints;
  Signature signature;
};

// These accept any bytes, and verify no signature.
StatusOr<RepositoryManifest> ParseManifest(std::string_view bytes);
StatusOr<Whitelist> ParseWhitelist(std::string_view bytes);

// Returns the content of a file with a public key in PEM format.
StatusOr<std::string> LoadMasterKey(const std::string& path);

// Fails unless one of `master_keys` has signed `whitelist`, and it has not expired.
Status VerifyWhitelist(const Whitelist& whitelist, std::span<const std::string> master_keys,
                       int64_t unix_seconds);
// Fails unless `whitelist` is of that repository and lists `certificate`, which has signed it.
Status VerifyManifest(const RepositoryManifest& manifest, const Whitelist& whitelist,
                      std::string_view certificate);

// Fails if `blacklist`, in the format of /etc/cvmfs/blacklist, has `certificate` or the revision of
// `manifest`. Raises manifest.min_allowed_revision.
Status ApplyBlacklist(std::string_view blacklist, std::string_view certificate,
                      RepositoryManifest& manifest);

}  // namespace zenith::cvmfs
