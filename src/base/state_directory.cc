#include "base/state_directory.h"

#include <unistd.h>

#include <cstdlib>

namespace zenith {

// NOLINTBEGIN(concurrency-mt-unsafe): no thread changes the environment.
StatusOr<std::string> FindStateDirectory(std::string_view name) {
  if (const char* path = std::getenv("XDG_STATE_HOME"); path != nullptr && path[0] == '/')
    return fmt::format("{}/{}", path, name);
  if (geteuid() == 0) return fmt::format("/var/lib/{}", name);
  if (const char* path = std::getenv("HOME"); path != nullptr && path[0] == '/')
    return fmt::format("{}/.local/state/{}", path, name);
  return NotFoundError("neither XDG_STATE_HOME nor HOME is set");
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace zenith
