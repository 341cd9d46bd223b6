// Recognizes the private keys of Zenith in file content. A key is found at any offset, so also
// inside a script or an uncompressed backup. Every key counts, since no list has the replica keys.
#pragma once

#include <string_view>

#include "base/signing.h"
#include "publish/source.h"

namespace zenith {

// The length of the text that makes up a key. Consecutive parts of a file must overlap this much.
inline constexpr size_t kKeyTextBytes = PrivateKey::kFileLabel.size() + 1 + 2 * kKeySize;

bool ContainsPrivateKey(std::string_view content);

// Returns an error that names `file` if `content`, a part of it, contains a private key.
Status CheckForPrivateKey(std::string_view content, const FileContent& file);

}  // namespace zenith
