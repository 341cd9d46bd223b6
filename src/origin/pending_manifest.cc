#include "origin/pending_manifest.h"

#include "base/logging.h"
#include "replica/record_file.h"

namespace zenith {
namespace {

std::string GetPendingPath(const Repository& repository) {
  return repository.state_directory() + "/pending-manifest";
}

// Returns "" if `path` is absent.
StatusOr<std::string> ReadManifestText(FileSystem& file_system, const std::string& path) {
  StatusOr<std::string> text = ReadFile(file_system, path, kMaxManifestBytes);
  if (absl::IsNotFound(text.status())) return std::string();
  return text;
}

}  // namespace

Status StorePendingManifest(const Repository& repository, std::string_view manifest_text) {
  return WriteFileDurably(repository.file_system(), GetPendingPath(repository), manifest_text);
}

Status RemovePendingManifest(const Repository& repository) {
  const Status status = repository.file_system().RemoveFile(GetPendingPath(repository));
  if (!absl::IsNotFound(status)) ZENITH_RETURN_IF_ERROR(status);
  return repository.file_system().SyncDirectory(repository.state_directory());
}

StatusOr<uint64_t> FinishPendingCommit(Repository& repository) {
  FileSystem& file_system = repository.file_system();
  const std::string path = GetPendingPath(repository);
  const std::string skipped_path = repository.state_directory() + "/skipped-manifest";
  ZENITH_ASSIGN_OR_RETURN(const std::string text, ReadManifestText(file_system, path));
  const StatusOr<Manifest> manifest = DecodeManifest(text);
  const auto head = repository.GetHead();
  if (manifest.ok() && IsDirectoryIntact(repository) &&
      manifest->revision > head->manifest.revision &&
      manifest->key_list_number >= head->manifest.key_list_number) {
    if (const Status status = repository.Commit(text); status.ok()) {
      LogInfo("finished the interrupted commit of revision {}", manifest->revision);
    } else {
      LogWarning("skipping the interrupted revision {}: {}", manifest->revision, status);
      // From now on, the origin tells its publisher that the change is not applied.
      ZENITH_RETURN_IF_ERROR(file_system.RenameFile(path, skipped_path));
    }
  }
  if (!text.empty()) RemovePendingManifest(repository).IgnoreError();
  ZENITH_ASSIGN_OR_RETURN(const std::string skipped, ReadManifestText(file_system, skipped_path));
  return DecodeManifest(skipped).value_or(Manifest()).revision;
}

}  // namespace zenith
