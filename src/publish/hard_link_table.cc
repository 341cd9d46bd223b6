#include "publish/hard_link_table.h"

#include <algorithm>

namespace zenith {

void HardLinkTable::AddName(const FileIdentity& identity, std::string_view path) {
  const MutexLock lock(mutex_);
  File& file = files_[identity];
  const bool is_first = file.name_count++ == 0;
  const std::string_view anchor =
      is_first ? path : std::string_view(file.lowest_path).substr(0, file.anchor_size);
  const size_t common_size = std::ranges::mismatch(anchor, path).in1 - anchor.begin();
  file.anchor_size = path.substr(0, common_size).rfind('/') + 1;
  if (is_first || path < file.lowest_path) file.lowest_path = path;
}

std::optional<HardLink> HardLinkTable::FindHardLink(const FileIdentity& identity,
                                                    std::string_view path) const {
  const MutexLock lock(mutex_);
  const auto found = files_.find(identity);
  if (found == files_.end() || found->second.name_count < 2) return std::nullopt;
  const File& file = found->second;
  const std::string_view lowest_path = file.lowest_path;
  // The name may have been created after the source was checked.
  if (!path.starts_with(lowest_path.substr(0, file.anchor_size))) return std::nullopt;
  return HardLink{static_cast<uint32_t>(std::ranges::count(path.substr(file.anchor_size), '/')),
                  file.name_count, ComputeHash(lowest_path.substr(file.anchor_size)).GetPrefix()};
}

}  // namespace zenith
