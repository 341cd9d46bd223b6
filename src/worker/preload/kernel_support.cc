#include "worker/preload/kernel_support.h"

#include <algorithm>
#include <array>
#include <cstdio>

namespace zenith {

bool CanStorePartialPages(const std::string& kernel_release) {
  using Version = std::array<int, 3>;
  constexpr Version kFirstFixedVersion = {6, 11, 0};
  constexpr std::array<Version, 3> kBackports = {{{5, 15, 166}, {6, 1, 107}, {6, 6, 48}}};
  Version version{};
  std::sscanf(kernel_release.c_str(), "%d.%d.%d", &version[0], &version[1], &version[2]);
  return version >= kFirstFixedVersion ||
         std::ranges::any_of(kBackports, [&](const Version& fixed) {
           return version[0] == fixed[0] && version[1] == fixed[1] && version >= fixed;
         });
}

}  // namespace zenith
