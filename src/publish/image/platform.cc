#include "publish/image/platform.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sys/utsname.h>

#include <vector>

namespace zenith {
namespace {

// Converts a name of uname(2) to that of the specification.
std::string NormalizeArchitecture(const std::string& name) {
  if (name == "x86_64") return "amd64";
  return name == "aarch64" ? "arm64" : name;
}

std::string GetBaselineVariant(const std::string& architecture) {
  if (architecture == "amd64") return "v1";
  return architecture == "arm64" ? "v8" : "";
}

}  // namespace

std::string GetHostArchitecture() {
  utsname host{};
  uname(&host);
  return NormalizeArchitecture(host.machine);
}

Platform Platform::Parse(std::string_view text) {
  std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::MaxSplits('/', 2));
  parts.resize(3);
  return {parts[0], NormalizeArchitecture(parts[1]), parts[2]};
}

std::string Platform::ToString() const {
  return fmt::format("{}/{}{}{}", os, architecture, variant.empty() ? "" : "/", variant);
}

bool Platform::Matches(const Platform& requested) const {
  return (requested.os.empty() || requested.os == os) &&
         (requested.architecture.empty() || requested.architecture == architecture) &&
         (requested.variant.empty() ||
          requested.variant == (variant.empty() ? GetBaselineVariant(architecture) : variant));
}

bool Platform::IsBaseline() const {
  return variant.empty() || variant == GetBaselineVariant(architecture);
}

}  // namespace zenith
