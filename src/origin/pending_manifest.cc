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

StatusOr<uint64_t> FinishPendingCommit(Repository& repository) {
  FileSystem& file_system = repository.file_system();
  const std::string path = GetPendingPath(repository);
  const StatusOr<std::string> text = ReadFile(file_system, path, kMaxManifestBytes);
  if (absl::IsNotFound(text.status())) return 0;
  ZENITH_RETURN_IF_ERROR(text.status());
  const StatusOr<Manifest> manifest = DecodeManifest(*text);
  const auto head = repository.GetHead();
  if (manifest.ok() && IsDirectoryIntact(repository) &&
      manifest->revision > head->manifest.revision &&
      manifest->key_list_number >= head->manifest.key_list_number) {
    if (const Status status = repository.Commit(*text); !status.ok()) {
      LogWarning("skipping the interrupted revision {}: {}", manifest->revision, status);
      return manifest->revision;
    }
    LogInfo("finished the interrupted commit of revision {}", manifest->revision);
  }
  file_system.RemoveFile(path).IgnoreError();
  return 0;
}

}  // namespace zenith
