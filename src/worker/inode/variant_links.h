// Variant symlinks, whose targets refer to variables of the mount: $(NAME) or $(NAME:-DEFAULT).
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/status.h"
#include "format/entry.h"

namespace zenith {

// Const methods are thread-safe.
struct VariantLinks {
  // Parses NAME=VALUE, and enables the expansion.
  Status SetVariable(std::string_view assignment);

  // See ExpandVariantTarget.
  std::string ExpandTarget(std::string_view target) const;
  // Returns null unless `entry` is a symlink whose target the expansion may change.
  EntryPtr ExpandEntry(const Entry& entry) const;

  // Differs between settings, and is 0 if the expansion is off.
  uint32_t ComputeDigest() const;

  bool is_enabled = false;
  std::map<std::string, std::string> variables;
};

}  // namespace zenith
