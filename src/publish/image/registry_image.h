// Images in a registry. skopeo downloads them, so its credentials, mirrors and signature policy
// apply. Calls block.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/file_system.h"

namespace zenith {

// True for "docker://IMAGE".
bool IsRegistryReference(std::string_view source);

class RegistryImage {
 public:
  // Asks the registry which digest `reference` has now. An empty `platform` is this machine's.
  static StatusOr<std::unique_ptr<RegistryImage>> Resolve(const std::string& reference,
                                                          const std::string& platform);
  RegistryImage(const RegistryImage&) = delete;
  RegistryImage& operator=(const RegistryImage&) = delete;
  ~RegistryImage();

  // Returns the line "docker://NAME@DIGEST PLATFORM".
  std::string FormatProvenance() const;
  // Returns the path of an OCI layout of the image, which lasts as long as this object. If its tag
  // has moved, that is the new image, and FormatProvenance changes.
  StatusOr<std::string> DownloadLayout();
  // Returns the platform that selects the image in that layout, in place of `requested`. The layout
  // lacks a variant that only the registry's index states.
  std::string FetchLayoutPlatform(const std::string& requested) const;

 private:
  RegistryImage() = default;

  std::string name_;       // As in "docker://NAME".
  std::string reference_;  // With the user's tag or digest.
  std::string digest_;
  std::string platform_;
  std::string directory_;
  FileDescriptor lock_;
};

}  // namespace zenith
