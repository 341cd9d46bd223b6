#include "worker/daemon/default_cache.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/text.h"

namespace zenith {

StatusOr<std::string> PrepareDefaultCache(const std::string& key) {
  // A batch system sets TMPDIR to local scratch space, while a home directory is often remote.
  const char* variable = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe): one thread.
  const char* base = variable != nullptr && variable[0] == '/' ? variable : "/var/tmp";
  // In a user namespace, another user's symlink on the path could not be told from root's.
  std::error_code error;
  const std::string parent = fmt::format(
      "{}/zenith-{}", std::filesystem::weakly_canonical(base, error).native(), geteuid());
  struct stat attributes = {};
  if ((mkdir(parent.c_str(), 0700) != 0 && errno != EEXIST) ||
      lstat(parent.c_str(), &attributes) != 0) {
    return FailedPreconditionError("{}; set TMPDIR, or give --cache",
                                   PathError("create the default cache", parent));
  }
  if (!S_ISDIR(attributes.st_mode) || attributes.st_uid != geteuid() ||
      (attributes.st_mode & 0077) != 0) {
    return FailedPreconditionError(
        "the default cache {} is not a directory of user {} with mode 0700; give --cache",
        Quote(parent), geteuid());
  }
  return fmt::format("{}/{}", parent, ComputeHash(key).ToHex().substr(0, 16));
}

}  // namespace zenith
