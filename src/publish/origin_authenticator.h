// Decides which keys may sign an origin's responses. See docs/publish-protocol.md.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "format/key_list.h"
#include "format/publish_request.h"

namespace zenith {

struct OriginTrustOptions {
  // Unset: the root key of the recorded key list, or else the key in `default_root_path`, or else
  // the publisher's own key, which must then be a root key.
  std::optional<PublicKey> trusted_root;
  std::string default_root_path;  // The file need not exist.
  // For a key change: the signing keys after it. The origin may have lost every listed one.
  std::function<std::vector<PublicKey>(const KeyList&)> list_next_signing_keys;
  // Whether the record is kept in the user's state directory, or only in memory.
  bool persists_record = false;
  bool skips_verification = false;
};

// Returns OriginTrustOptions::default_root_path for the private key at `key_path`.
std::string GetDefaultRootPath(const std::string& key_path);

// Keeps a record of the key list that `url` last presented to `publisher`. Not thread-safe.
class OriginAuthenticator {
 public:
  OriginAuthenticator(OriginTrustOptions options, std::string url, const PublicKey& publisher);

  // Verifies the response to a begin request, which holds `manifest`, and updates the record.
  // Returns the keys of which one must sign each response of that session. They are empty with
  // `skips_verification`.
  StatusOr<std::vector<PublicKey>> AuthenticateSession(std::string_view manifest,
                                                       const ResponseSignatures& signatures,
                                                       const ObjectLoader& loader);

  // Records the encoded `key_list`, which must be verified, for the publisher and for the root
  // keys.
  void SaveRecord(const std::string& key_list);

 private:
  // Fails if `manifest` does not descend from the recorded successor of options_.trusted_root.
  Status EnforceRootRotation(std::string_view manifest, const ObjectLoader& loader) const;

  const OriginTrustOptions options_;
  const std::string url_;
  const PublicKey publisher_;
  StatusOr<std::string> record_path_;
  std::string record_;                      // An encoded key list, or empty.
  std::optional<PublicKey> verified_root_;  // The key that the last session was verified against.
};

}  // namespace zenith
