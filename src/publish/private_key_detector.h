#pragma once

#include <set>
#include <string_view>

#include "base/signing.h"
#include "format/object_ref.h"

namespace zenith {

// Recognizes the private keys of a repository in file content, from their public keys alone. A key
// is found at any offset, so also inside a script or an uncompressed backup. Thread-safe.
class PrivateKeyDetector {
 public:
  // The length of the text that makes up a key. Consecutive parts of a file must overlap this much.
  static constexpr size_t kKeyTextBytes = PrivateKey::kFileLabel.size() + 1 + 2 * kKeySize;

  // Covers every root, signing and publisher key of `key_list` and of its predecessors.
  static StatusOr<PrivateKeyDetector> Load(const ObjectLoader& loader, const ObjectRef& key_list);

  explicit PrivateKeyDetector(std::set<PublicKey> keys) : keys_(std::move(keys)) {}

  bool ContainsPrivateKey(std::string_view content) const;

 private:
  std::set<PublicKey> keys_;
};

}  // namespace zenith
