#include "replica/directory_marker.h"

namespace zenith {
namespace {

std::string GetMarkerPath(const Repository& repository, std::string_view name) {
  return fmt::format("{}/{}", repository.state_directory(), name);
}

}  // namespace

Status StoreMarker(const Repository& repository, std::string_view name) {
  const std::string path = GetMarkerPath(repository, name);
  if (repository.file_system().GetFileInfo(path).ok()) return OkStatus();
  return WriteFileDurably(repository.file_system(), path, "");
}

Status RemoveMarker(const Repository& repository, std::string_view name) {
  if (!HasMarker(repository, name)) return OkStatus();
  ZENITH_RETURN_IF_ERROR(repository.file_system().RemoveFile(GetMarkerPath(repository, name)));
  return repository.file_system().SyncDirectory(repository.state_directory());
}

bool HasMarker(const Repository& repository, std::string_view name) {
  return !absl::IsNotFound(
      repository.file_system().GetFileInfo(GetMarkerPath(repository, name)).status());
}

}  // namespace zenith
