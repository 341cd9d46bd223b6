#include "base/user_namespace.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/file_system.h"

namespace zenith {

bool IsSingleUserNamespace() {
  constexpr uint64_t kMaxMapBytes = 1 << 20;
  const auto map = ReadFile(GetRealFileSystem(), "/proc/self/uid_map", kMaxMapBytes);
  return map.ok() && std::ranges::count(*map, '\n') == 1 && map->ends_with(" 1\n");
}

uint64_t GetOuterUserId() {
  uint64_t inner_id = 0;
  uint64_t outer_id = geteuid();
  if (IsSingleUserNamespace()) std::ifstream("/proc/self/uid_map") >> inner_id >> outer_id;
  return outer_id;
}

}  // namespace zenith
