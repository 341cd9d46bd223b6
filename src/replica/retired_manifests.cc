#include "replica/retired_manifests.h"

#include <limits>

#include "base/clock.h"

namespace zenith {

Status RetiredManifests::Add(std::string_view manifest_text) {
  const std::string path = fmt::format("{}/{}", directory_, GetUnixNanoseconds());
  ZENITH_ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path, OpenMode::kTruncate));
  return file->WriteAt(0, manifest_text);
}

StatusOr<std::vector<std::string>> RetiredManifests::ListPaths(int64_t begin_ns, int64_t end_ns) {
  ZENITH_ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory_));
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    const std::optional<uint64_t> time_ns = ParseUint64(name);
    if (time_ns && std::cmp_greater_equal(*time_ns, begin_ns) && std::cmp_less(*time_ns, end_ns)) {
      paths.push_back(fmt::format("{}/{}", directory_, name));
    }
  }
  return paths;
}

StatusOr<std::vector<Manifest>> RetiredManifests::ListSince(int64_t cutoff_ns) {
  ZENITH_ASSIGN_OR_RETURN(const auto paths,
                          ListPaths(cutoff_ns, std::numeric_limits<int64_t>::max()));
  std::vector<Manifest> manifests;
  for (const std::string& path : paths) {
    ZENITH_ASSIGN_OR_RETURN(const std::string text,
                            ReadFile(file_system_, path, kMaxManifestBytes));
    if (auto manifest = DecodeManifest(text); manifest.ok()) manifests.push_back(*manifest);
  }
  return manifests;
}

Status RetiredManifests::RemoveBefore(int64_t cutoff_ns) {
  ZENITH_ASSIGN_OR_RETURN(const auto paths, ListPaths(0, cutoff_ns));
  for (const std::string& path : paths) ZENITH_RETURN_IF_ERROR(file_system_.RemoveFile(path));
  return file_system_.SyncDirectory(directory_);
}

}  // namespace zenith
