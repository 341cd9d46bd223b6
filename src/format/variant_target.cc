#include "format/variant_target.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "format/entry.h"
#include "format/path.h"

namespace zenith {
namespace {

constexpr std::string_view kReferenceStart = "$(";
constexpr std::string_view kDefaultSeparator = ":-";

}  // namespace

bool IsVariableName(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || character == '_';
  });
}

std::string ExpandVariantTarget(std::string_view target,
                                const std::map<std::string, std::string>& variables) {
  std::string expanded;
  std::string_view rest = target;
  while (expanded.size() <= kMaxSymlinkTargetBytes) {
    const size_t start = rest.find(kReferenceStart);
    const size_t end = rest.find(')', start);
    if (end == std::string_view::npos) break;
    std::string_view replacement = rest.substr(start, end + 1 - start);
    const std::string_view body = rest.substr(0, end).substr(start + kReferenceStart.size());
    const std::string name(body.substr(0, body.find(kDefaultSeparator)));
    if (const auto found = variables.find(name); found != variables.end()) {
      replacement = found->second;
    } else if (name.size() < body.size() && IsVariableName(name)) {
      replacement = body.substr(name.size() + kDefaultSeparator.size());
    }
    // An empty value would lead $(ARCH)/bin to the host's /bin.
    if (expanded.empty() && start == 0 && replacement.empty() &&
        rest.substr(end).starts_with(")/") && variables.contains(name))
      return std::string(target);
    expanded.append(rest.substr(0, start)).append(replacement);
    rest.remove_prefix(end + 1);
  }
  expanded += rest;
  return expanded.empty() || expanded.size() > kMaxSymlinkTargetBytes ? std::string(target)
                                                                      : expanded;
}

}  // namespace zenith
