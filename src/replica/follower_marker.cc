#include "replica/follower_marker.h"

namespace zenith {
namespace {

std::string GetMarkerPath(const Repository& repository) {
  return repository.state_directory() + "/follower";
}

}  // namespace

Status StoreFollowerMarker(const Repository& repository) {
  if (repository.file_system().GetFileInfo(GetMarkerPath(repository)).ok()) return OkStatus();
  return WriteFileDurably(repository.file_system(), GetMarkerPath(repository), "");
}

Status RemoveFollowerMarker(const Repository& repository) {
  if (!HasFollowerMarker(repository)) return OkStatus();
  ZENITH_RETURN_IF_ERROR(repository.file_system().RemoveFile(GetMarkerPath(repository)));
  return repository.file_system().SyncDirectory(repository.state_directory());
}

bool HasFollowerMarker(const Repository& repository) {
  return !absl::IsNotFound(
      repository.file_system().GetFileInfo(GetMarkerPath(repository)).status());
}

}  // namespace zenith
