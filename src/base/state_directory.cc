#include "base/state_directory.h"

#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "base/file_system.h"
#include "base/text.h"

namespace zenith {

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread changes the environment or calls getpwuid.
StatusOr<std::string> FindStateDirectory(std::string_view name) {
  if (const char* path = std::getenv("XDG_STATE_HOME"); path != nullptr && path[0] == '/')
    return fmt::format("{}/{}", path, name);
  if (geteuid() == 0) return fmt::format("/var/lib/{}", name);
  const char* home = std::getenv("HOME");
  // Apptainer starts the program of --fusemount without the caller's environment.
  if (const passwd* user = home == nullptr ? getpwuid(geteuid()) : nullptr) home = user->pw_dir;
  if (home != nullptr && home[0] == '/') return fmt::format("{}/.local/state/{}", home, name);
  return NotFoundError("neither XDG_STATE_HOME nor HOME is set");
}
// NOLINTEND(concurrency-mt-unsafe)

StatusOr<std::string> PrepareUserDirectory(const std::string& parent, std::string_view name) {
  // In a user namespace, another user's symlink on the path could not be told from root's.
  std::error_code error;
  std::string path = std::filesystem::weakly_canonical(parent, error) / name;
  struct stat attributes = {};
  if ((mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) || lstat(path.c_str(), &attributes) != 0)
    return PathError("create", path);
  if (!S_ISDIR(attributes.st_mode) || attributes.st_uid != geteuid() ||
      (attributes.st_mode & 0077) != 0) {
    return FailedPreconditionError("{} is not a directory of user {} with mode 0700", Quote(path),
                                   geteuid());
  }
  return path;
}

}  // namespace zenith
