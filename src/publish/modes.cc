#include "publish/modes.h"

#include <sys/stat.h>

#include "base/text.h"

namespace zenith {

bool IsWorldReadable(const Entry& entry) {
  const uint32_t required_bits = entry.is_directory() ? S_IROTH | S_IXOTH : S_IROTH;
  return (entry.mode & required_bits) == required_bits;
}

void MakeWorldReadable(Entry& entry) {
  constexpr uint32_t kReadBits = S_IRUSR | S_IRGRP | S_IROTH;
  constexpr uint32_t kExecuteBits = S_IXUSR | S_IXGRP | S_IXOTH;
  if (entry.is_directory() || (entry.mode & kExecuteBits) != 0) entry.mode |= kExecuteBits;
  entry.mode |= kReadBits;
}

Status CheckCreatedParents(const TreeReader& reader, EntryPtr old_root, const TreePath& path,
                           size_t min_depth) {
  EntryPtr ancestor = std::move(old_root);
  for (size_t depth = 1; depth < path.size() && min_depth < path.size(); ++depth) {
    ZENITH_ASSIGN_OR_RETURN(ancestor, reader.LookUp(*ancestor, path[depth - 1]));
    if (!IsDirectory(ancestor.get())) break;
    if (depth < min_depth || IsWorldReadable(*ancestor)) continue;
    return FailedPreconditionError(
        "the private directory {} (mode {:04o}) would be created again with mode 0755, as a parent "
        "of {}; nothing was changed; publish or restore that directory itself",
        Quote(FormatTreePath(std::span(path).first(depth))), ancestor->mode,
        Quote(FormatTreePath(path)));
  }
  return OkStatus();
}

}  // namespace zenith
