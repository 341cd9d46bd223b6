#include "publish/private_key_detector.h"

#include <cstring>

namespace zenith {

bool ContainsPrivateKey(std::string_view content) {
  constexpr std::string_view kLabel = PrivateKey::kFileLabel;
  while (content.size() >= kKeyTextBytes) {
    // memmem skips ahead by the length of the label; string_view::find stops at every 'z'.
    const void* match = memmem(content.data(), content.size(), kLabel.data(), kLabel.size());
    if (match == nullptr) break;
    content.remove_prefix(static_cast<const char*>(match) - content.data());
    if (PrivateKey::FromFileContent(content.substr(0, kKeyTextBytes)).ok()) return true;
    content.remove_prefix(kLabel.size());
  }
  return false;
}

Status CheckForPrivateKey(std::string_view content, const FileContent& file) {
  if (!ContainsPrivateKey(content)) return OkStatus();
  return InvalidArgumentError("{} contains a private key of Zenith; remove it",
                              Quote(file.GetPath()));
}

}  // namespace zenith
