#include "origin/traces/predicted_file_store.h"

#include <cmath>
#include <set>

#include "format/wire_fields.h"
#include "trace/service/state_file.h"

namespace zenith {
namespace {

constexpr std::string_view kMagic = "ZTG1";

StatusOr<PredictedFiles> DecodeFiles(std::string_view bytes) {
  ZENITH_ASSIGN_OR_RETURN(const std::string_view content, DecodeStateFile(kMagic, bytes));
  ByteReader reader(content);
  PredictedFiles files;
  while (reader.remaining_size() > 0) {
    const std::string path(reader.ReadString());
    files[path] = static_cast<double>(reader.ReadVarint(100)) / 100;
  }
  return FinishDecoding(reader, std::move(files), "list of predicted files");
}

}  // namespace

std::string PredictedFileStore::GetPath(const std::string& release) const {
  return fmt::format("{}/{}", directory_, ComputeHash(release));
}

PredictedFiles PredictedFileStore::LoadFiles(const std::string& release) const {
  return LoadStateFile(GetRealFileSystem(), GetPath(release), DecodeFiles);
}

void PredictedFileStore::StoreFiles(const std::string& release, const PredictedFiles& files) {
  if (files == LoadFiles(release)) return;
  ByteWriter writer;
  for (const auto& [path, probability] : files) {
    writer.WriteString(path);
    writer.WriteVarint(std::lround(probability * 100));
  }
  FileSystem& file_system = GetRealFileSystem();
  Status status = file_system.CreateDirectories(directory_);
  if (status.ok()) {
    status =
        WriteFileDurably(file_system, GetPath(release), EncodeStateFile(kMagic, writer.bytes()));
  }
  if (!status.ok()) {
    LogWarning("cannot store the predicted files of {}: {}", Quote("/" + release), status);
  }
}

void PredictedFileStore::RemoveOtherReleases(const ReleaseMap& releases) {
  FileSystem& file_system = GetRealFileSystem();
  std::set<std::string> paths;
  for (const std::string& name :
       file_system.ListDirectory(directory_).value_or(std::vector<std::string>())) {
    paths.insert(directory_ + "/" + name);
  }
  if (paths.empty()) return;
  for (const auto& [release, entry] : releases) paths.erase(GetPath(release));
  for (const std::string& path : paths) file_system.RemoveFile(path).IgnoreError();
}

}  // namespace zenith
