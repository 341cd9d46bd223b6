#include "worker/inode/variant_links.h"

#include <algorithm>

#include "base/text.h"
#include "format/path.h"
#include "format/variant_target.h"

namespace zenith {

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
  return is_enabled ? ExpandVariantTarget(target, variables) : std::string(target);
}

EntryPtr VariantLinks::ExpandEntry(const Entry& entry) const {
  if (!is_enabled || !HasVariable(entry.symlink_target)) return nullptr;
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
