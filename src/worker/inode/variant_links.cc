#include "worker/inode/variant_links.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/text.h"
#include "format/path.h"

namespace zenith {
namespace {

constexpr std::string_view kReferenceStart = "$(";
constexpr std::string_view kDefaultSeparator = ":-";

bool IsVariableName(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || character == '_';
  });
}

}  // namespace

Status VariantLinks::SetVariable(std::string_view assignment) {
  const std::string name(assignment.substr(0, assignment.find('=')));
  if (name.size() == assignment.size() || !IsVariableName(name) ||
      assignment.size() > kMaxSymlinkTargetBytes || std::ranges::count(assignment, '\0') != 0) {
    return InvalidArgumentError(
        "expected NAME=VALUE of up to {} bytes, with a NAME of letters, digits and _; got {}",
        kMaxSymlinkTargetBytes, Quote(assignment));
  }
  variables[name] = assignment.substr(name.size() + 1);
  is_enabled = true;
  return OkStatus();
}

std::string VariantLinks::ExpandTarget(std::string_view target) const {
  std::string expanded;
  std::string_view rest = target;
  while (is_enabled && expanded.size() <= kMaxSymlinkTargetBytes) {
    const size_t start = rest.find(kReferenceStart);
    const size_t end = rest.find(')', start);
    if (end == std::string_view::npos) break;
    std::string_view replacement = rest.substr(start, end + 1 - start);
    const std::string_view body = rest.substr(0, end).substr(start + kReferenceStart.size());
    const std::string name(body.substr(0, body.find(kDefaultSeparator)));
    if (const auto found = variables.find(name);
        found != variables.end() && !found->second.empty()) {
      replacement = found->second;
    } else if (name.size() < body.size() && IsVariableName(name)) {
      replacement = body.substr(name.size() + kDefaultSeparator.size());
    }
    expanded.append(rest.substr(0, start)).append(replacement);
    rest.remove_prefix(end + 1);
  }
  expanded += rest;
  return expanded.empty() || expanded.size() > kMaxSymlinkTargetBytes ? std::string(target)
                                                                      : expanded;
}

EntryPtr VariantLinks::ExpandEntry(const Entry& entry) const {
  if (!is_enabled || entry.symlink_target.find(kReferenceStart) == std::string::npos)
    return nullptr;
  auto expanded = std::make_shared<Entry>(entry);
  expanded->symlink_target = ExpandTarget(entry.symlink_target);
  expanded->size = expanded->symlink_target.size();
  return expanded;
}

uint32_t VariantLinks::ComputeDigest() const {
  if (!is_enabled) return 0;
  std::string text;
  for (const auto& [name, value] : variables) text += fmt::format("{}={}{}", name, value, '\0');
  return static_cast<uint32_t>(ComputeHash(text).GetPrefix()) | 1;
}

}  // namespace zenith
