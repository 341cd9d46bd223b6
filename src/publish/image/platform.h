#pragma once

#include <string>
#include <string_view>

namespace zenith {

// Has no variant, because the workers may have older CPUs than this machine.
std::string GetHostArchitecture();

// The operating system and CPU that an image needs, in the terms of the OCI image specification.
struct Platform {
  // Parses OS/ARCHITECTURE[/VARIANT]. Missing members are empty.
  static Platform Parse(std::string_view text);

  std::string ToString() const;
  // True if each non-empty member of `requested` equals this one's. An empty variant of this
  // platform equals the architecture's baseline, such as v8 for arm64.
  bool Matches(const Platform& requested) const;
  bool IsBaseline() const;

  std::string os;
  std::string architecture;
  std::string variant;
};

}  // namespace zenith
