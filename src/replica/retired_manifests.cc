#include "replica/retired_manifests.h"

namespace zenith {

Status RetiredManifests::Add(std::string_view manifest_text) {
  const std::string path =
      fmt::format("{}/{}", directory_, GetMonotonicTime().time_since_epoch().count());
  ZENITH_ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path, OpenMode::kTruncate));
  ZENITH_RETURN_IF_ERROR(file->WriteAt(0, manifest_text));
  ZENITH_RETURN_IF_ERROR(file->Sync());
  return file_system_.SyncDirectory(directory_);
}

StatusOr<std::vector<std::string>> RetiredManifests::ListPaths(MonotonicTime begin,
                                                               MonotonicTime end) {
  ZENITH_ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory_));
  const uint64_t now_ns = GetMonotonicTime().time_since_epoch().count();
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    const std::optional<uint64_t> time_ns = ParseUint64(name);
    if (!time_ns) continue;
    // A time in the future is from before this boot, at which the clock was 0.
    const MonotonicTime time(Duration(*time_ns <= now_ns ? *time_ns : 0));
    if (time >= begin && time < end) {
      paths.push_back(fmt::format("{}/{}", directory_, name));
    }
  }
  return paths;
}

StatusOr<std::vector<Manifest>> RetiredManifests::ListSince(MonotonicTime cutoff) {
  ZENITH_ASSIGN_OR_RETURN(const auto paths, ListPaths(cutoff, MonotonicTime::max()));
  std::vector<Manifest> manifests;
  for (const std::string& path : paths) {
    ZENITH_ASSIGN_OR_RETURN(const std::string text,
                            ReadFile(file_system_, path, kMaxManifestBytes));
    if (auto manifest = DecodeManifest(text); manifest.ok()) manifests.push_back(*manifest);
  }
  return manifests;
}

Status RetiredManifests::RemoveBefore(MonotonicTime cutoff) {
  ZENITH_ASSIGN_OR_RETURN(const auto paths, ListPaths(MonotonicTime::min(), cutoff));
  for (const std::string& path : paths) ZENITH_RETURN_IF_ERROR(file_system_.RemoveFile(path));
  return file_system_.SyncDirectory(directory_);
}

}  // namespace zenith
