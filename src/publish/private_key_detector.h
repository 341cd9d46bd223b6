#pragma once

#include <set>
#include <string_view>

#include "base/signing.h"
#include "format/object_ref.h"
#include "publish/source.h"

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
  // Returns an error that names `file` if `content`, a part of it, contains a private key.
  Status CheckContent(std::string_view content, const FileContent& file) const;

 private:
  std::set<PublicKey> keys_;
};

}  // namespace zenith
