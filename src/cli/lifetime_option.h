// Options whose value is a lifetime: of manifests, of tags, and of revisions and objects.
#pragma once

#include <optional>
#include <string>

#include "base/text.h"
#include "cli/command.h"
#include "format/manifest.h"

namespace zenith {

// `target` is a number of seconds, or an optional one.
template <typename Target>
void AddLifetimeOption(Command& command, Target& target, const std::string& default_text) {
  command.AddCustomOption(
      "--lifetime", "DURATION",
      "How long caches may keep a manifest (default: " + default_text + ")",
      [&target](const std::string& text) -> Status {
        ZENITH_ASSIGN_OR_RETURN(const Duration lifetime, ParseDuration(text));
        const uint64_t seconds = std::chrono::floor<std::chrono::seconds>(lifetime).count();
        if (seconds < 1 || seconds > kMaxLifetimeSeconds) {
          return InvalidArgumentError("{} is not between 1s and 365d", Quote(text));
        }
        target = seconds;
        return OkStatus();
      });
}

// Elsewhere a bare number is seconds, but "--keep 14" must not expire what 14 days would keep.
inline void RequireUnit(Option& option) {
  option.store = [store = option.store](const std::string& text) {
    if (text.find_first_not_of("0123456789.") == std::string::npos &&
        text.find_first_of("123456789") != std::string::npos) {
      return InvalidArgumentError("{0} needs a unit, such as {0}d or {0}h", text);
    }
    return store(text);
  };
}

// An unset option leaves `lifetime_ms` at 0.
inline void AddTagLifetimeOption(Command& command, uint64_t& lifetime_ms) {
  RequireUnit(command.AddCustomOption(
      "--tag-lifetime", "DURATION", "Let `zenith gc` remove the tag after this long, such as 30d",
      [&lifetime_ms](const std::string& text) -> Status {
        ZENITH_ASSIGN_OR_RETURN(const Duration lifetime, ParseDuration(text));
        lifetime_ms = std::chrono::ceil<std::chrono::milliseconds>(lifetime).count();
        return lifetime_ms > 0 ? OkStatus() : InvalidArgumentError("it must be above 0");
      }));
}

}  // namespace zenith
