#include "worker/daemon/default_cache.h"

#include <unistd.h>

#include <cstdlib>

#include "base/hash.h"
#include "base/state_directory.h"

namespace zenith {

StatusOr<std::string> PrepareDefaultCache(const std::string& key) {
  // A batch system sets TMPDIR to local scratch space, while a home directory is often remote.
  const char* variable = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe): one thread.
  const char* base = variable != nullptr && variable[0] == '/' ? variable : "/var/tmp";
  const StatusOr<std::string> parent =
      PrepareUserDirectory(base, fmt::format("zenith-{}", geteuid()));
  if (!parent.ok()) {
    return FailedPreconditionError("the default cache is unusable: {}; set TMPDIR, or give --cache",
                                   parent.status());
  }
  return fmt::format("{}/{}", *parent, ComputeHash(key).ToHex().substr(0, 16));
}

}  // namespace zenith
