#include "worker/daemon/self_access.h"

#include <array>
#include <cstdlib>
#include <filesystem>
#include <optional>

#include "base/text.h"

namespace zenith {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxSymlinkCount = 40;  // The kernel's limit for one path.

// Each holds a path, or paths separated by colons.
constexpr std::array kPathVariables = {"GCONV_PATH",      "LD_AUDIT",        "LD_LIBRARY_PATH",
                                       "LD_PRELOAD",      "LOCPATH",         "OPENSSL_CONF",
                                       "OPENSSL_ENGINES", "OPENSSL_MODULES", "SSL_CERT_DIR",
                                       "SSL_CERT_FILE",   "TZDIR",           "PATH"};

// Returns the absolute `path` without symlinks, or nullopt as soon as it enters `mount_point`.
std::optional<fs::path> ResolveOutsideMount(const fs::path& path, const fs::path& mount_point,
                                            int& symlink_count) {
  std::optional<fs::path> resolved = "/";
  for (const fs::path& name : path.relative_path()) {
    if (name.empty() || name == ".") continue;
    const fs::path next = name == ".." ? resolved->parent_path() : *resolved / name;
    if (next == mount_point) return std::nullopt;
    std::error_code error;
    const fs::path target = fs::read_symlink(next, error);
    resolved = error || ++symlink_count > kMaxSymlinkCount
                   ? next
                   : ResolveOutsideMount(*resolved / target, mount_point, symlink_count);
    if (!resolved) break;
  }
  return resolved;
}

// An empty `path` is the working directory, as it is in a search path.
bool EntersMount(std::string_view path, const std::string& mount_point) {
  std::error_code error;
  int symlink_count = 0;
  return !ResolveOutsideMount(fs::current_path(error) / path, mount_point, symlink_count);
}

}  // namespace

Status CheckOutsideMount(const std::string& path, const std::string& mount_point) {
  if (!EntersMount(path, mount_point)) return OkStatus();
  return InvalidArgumentError("{} must not be under the mount point {}", Quote(path),
                              Quote(mount_point));
}

// NOLINTBEGIN(concurrency-mt-unsafe): called before any thread starts.
void RemoveMountFromEnvironment(const std::string& mount_point) {
  for (const char* name : kPathVariables) {
    const char* value = std::getenv(name);
    if (value == nullptr) continue;
    std::string kept_paths;
    for (const std::string_view path : SplitText(value, ':')) {
      if (!EntersMount(path, mount_point)) kept_paths.append(":").append(path);
    }
    kept_paths.empty() ? unsetenv(name) : setenv(name, kept_paths.c_str() + 1, /*replace=*/1);
  }
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace zenith
