#include "worker/daemon/unsent_uses.h"

#include "base/text.h"
#include "grid/reports.h"

namespace zenith {
namespace {

constexpr size_t kMaxFileCount = 256;
constexpr uint64_t kMaxFileBytes = kMiB;

}  // namespace

// A report has ages, so the file's name starts with the time of its encoding.
StatusOr<std::string> SaveUnsentUses(FileSystem& file_system, const std::string& directory,
                                     uint64_t worker_id, UsageTable::UseMap uses) {
  ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  ZENITH_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(directory));
  if (names.size() >= kMaxFileCount)
    return ResourceExhaustedError("{} has {} files", Quote(directory), names.size());
  const int64_t now = GetUnixSeconds();
  std::string path = fmt::format("{}/{}-{}", directory, now, worker_id);
  ZENITH_ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kReadWrite));
  ZENITH_RETURN_IF_ERROR(file->WriteAt(0, EncodeWorkerReport({.uses = std::move(uses)}, now)));
  return path;
}

std::vector<UsageTable::UseMap> TakeUnsentUses(FileSystem& file_system,
                                               const std::string& directory) {
  std::vector<UsageTable::UseMap> uses;
  for (const std::string& name :
       file_system.ListDirectory(directory).value_or(std::vector<std::string>())) {
    const std::string path = directory + "/" + name;
    const uint64_t save_time = ParseUint64(name.substr(0, name.find('-'))).value_or(0);
    const int64_t now = GetUnixSeconds();
    StatusOr<WorkerReport> report =
        DecodeWorkerReport(ReadFile(file_system, path, kMaxFileBytes).value_or(""),
                           static_cast<int64_t>(std::min<uint64_t>(save_time, now)));
    if (report.ok()) uses.push_back(std::move(report->uses));
    file_system.RemoveFile(path).IgnoreError();
  }
  return uses;
}

}  // namespace zenith
