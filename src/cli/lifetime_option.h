// The --lifetime option of `init` and `origin`.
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

}  // namespace zenith
