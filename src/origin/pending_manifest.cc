#include "origin/pending_manifest.h"

#include "base/logging.h"
#include "origin/next_revision.h"

namespace zenith {
namespace {

std::string GetPendingPath(const Repository& repository) {
  return repository.state_directory() + "/pending-manifest";
}

}  // namespace

Status StorePendingManifest(const Repository& repository, std::string_view manifest_text) {
  return WriteFileDurably(repository.file_system(), GetPendingPath(repository), manifest_text);
}

Status FinishPendingCommit(Repository& repository) {
  FileSystem& file_system = repository.file_system();
  const std::string path = GetPendingPath(repository);
  const StatusOr<std::string> text = ReadFile(file_system, path, kMaxManifestBytes);
  if (absl::IsNotFound(text.status())) return OkStatus();
  ZENITH_RETURN_IF_ERROR(text.status());
  const StatusOr<Manifest> manifest = DecodeManifest(*text);
  if (manifest.ok() && IsDirectoryIntact(repository) &&
      manifest->revision > repository.GetHead()->manifest.revision) {
    // A collection has deleted objects only if the manifest was never renamed.
    const Status status = repository.Commit(*text);
    if (!IsAbsentOrCorrupt(status)) ZENITH_RETURN_IF_ERROR(status);
    if (status.ok()) LogInfo("finished the interrupted commit of revision {}", manifest->revision);
  }
  ZENITH_RETURN_IF_ERROR(file_system.RemoveFile(path));
  return file_system.SyncDirectory(repository.state_directory());
}

}  // namespace zenith
