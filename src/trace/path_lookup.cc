#include "trace/path_lookup.h"

namespace zenith {

StatusOr<EntryPtr> PathLookup::FindEntry(std::string_view path) {
  if (path.empty()) return root_;
  const std::string directory_path(GetDirectoryPath(path));
  if (!directories_.Contains(directory_path)) {
    EntryPtr entry = root_;
    for (const std::string_view name : SplitText(directory_path, '/')) {
      if (name.empty() || entry == nullptr) break;
      ZENITH_ASSIGN_OR_RETURN(entry, reader_.LookUp(*entry, name));
    }
    directories_.Insert(directory_path, std::move(entry));
  }
  const EntryPtr& directory = *directories_.Find(directory_path);
  if (directory == nullptr) return nullptr;
  return reader_.LookUp(*directory, GetLastName(path));
}

}  // namespace zenith
