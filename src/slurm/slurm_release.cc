#include "slurm/slurm_release.h"

#include <dlfcn.h>
#include <link.h>

#include <string>
#include <vector>

#include "slurm/spank_api.h"

namespace zenith {
namespace {

// Slurm has checked the version of each of its own plugins before it loads this one.
std::vector<std::string> ListLoadedPlugins() {
  std::vector<std::string> paths;
  dl_iterate_phdr(
      [](dl_phdr_info* library, size_t, void* output) {
        const std::string_view path = library->dlpi_name;
        const std::string_view name = path.substr(path.rfind('/') + 1);
        if (name.starts_with("auth_") || name.starts_with("hash_"))
          static_cast<std::vector<std::string>*>(output)->emplace_back(path);
        return 0;
      },
      &paths);
  return paths;
}

}  // namespace

unsigned FindSlurmRelease() {
  for (const std::string& path : ListLoadedPlugins()) {
    void* library = dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    const auto* version = static_cast<const unsigned*>(dlsym(library, "plugin_version"));
    const unsigned release = version != nullptr ? *version : 0;
    dlclose(library);
    if (release != 0) return release;
  }
  // Older releases load their plugins on demand. Each release increments the API's major version.
  // Release 23.11 has 40; releases were nine months apart before it, and are six months apart
  // since.
  const long release_index = (slurm_api_version() >> 16) - 40;
  const long month_index = 23 * 12 + 10 + release_index * (release_index < 0 ? 9 : 6);
  return (month_index / 12) << 16 | (month_index % 12 + 1) << 8;
}

}  // namespace zenith
