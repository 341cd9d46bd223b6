#include "worker/privilege/broker_file_service.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/confined_file_system.h"
#include "base/text.h"
#include "format/export_index.h"

namespace zenith {
namespace {

using enum BrokerOperation;

constexpr int kReadFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
constexpr int kWriteFlags = O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC;
constexpr mode_t kMaxPermissions = 0644;

bool IsReadOnly(const BrokerRequest& request) {
  return request.operation == kListDirectory ||
         (request.operation == kOpenFile && (request.open_flags & ~kReadFlags) == 0);
}

bool IsPublicProcPath(std::string_view path) {
  constexpr std::string_view kPrefix = "/proc/";
  const auto is_public = [](std::string_view name) {
    constexpr std::array kNames = {"cgroup",    "comm", "limits", "mountinfo",
                                   "schedstat", "stat", "status", "task"};
    return ParseUint64(name) || std::ranges::count(kNames, name) > 0;
  };
  if (!path.starts_with(kPrefix)) return path == "/proc";
  return std::ranges::all_of(SplitText(path.substr(kPrefix.size()), '/'), is_public);
}

bool IsStorePath(const std::string& path, const std::string& store) {
  const std::optional<uint64_t> number = ParseUint64(path.substr(path.rfind('/') + 1));
  return !store.empty() &&
         path == (number ? GetSegmentPath(store, *number) : GetExportIndexPath(store));
}

template <typename Structure>
StatusOr<BrokerReply> EncodeStructure(const StatusOr<Structure>& structure) {
  ZENITH_RETURN_IF_ERROR(structure.status());
  return BrokerReply{std::string(reinterpret_cast<const char*>(&*structure), sizeof(Structure))};
}

StatusOr<BrokerReply> RunOperation(FileSystem& file_system, const BrokerRequest& request) {
  const std::string& path = request.text;
  BrokerReply reply;
  switch (request.operation) {
    case kOpenFile: {
      ZENITH_ASSIGN_OR_RETURN(reply.descriptor,
                              file_system.OpenDescriptor(path, request.open_flags,
                                                         request.permissions & kMaxPermissions));
      return reply;
    }
    case kListDirectory: {
      ZENITH_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(path));
      for (const std::string& name : names) reply.bytes.append(name).push_back('\0');
      return reply;
    }
    case kGetFileInfo:
      return EncodeStructure(file_system.GetFileInfo(path));
    case kGetDiskSpace:
      return EncodeStructure(file_system.GetDiskSpace(path));
    case kCreateDirectories:
      ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(path));
      return reply;
    case kRemoveFile:
      ZENITH_RETURN_IF_ERROR(file_system.RemoveFile(path));
      return reply;
    default:
      return PermissionDeniedError("unknown operation {}", fmt::underlying(request.operation));
  }
}

}  // namespace

BrokerFileService::BrokerFileService(std::string cache_directory, std::string store_directory)
    : cache_directory_(std::move(cache_directory)),
      cache_file_system_(MakeConfinedFileSystem(cache_directory_)),
      store_directory_(std::move(store_directory)),
      store_file_system_(MakeConfinedFileSystem(store_directory_)) {}

StatusOr<BrokerReply> BrokerFileService::HandleRequest(const BrokerRequest& request) const {
  if (FileSystem* file_system = SelectFileSystem(request))
    return RunOperation(*file_system, request);
  return PermissionDeniedError("the mount daemon may not access {}", Quote(request.text));
}

FileSystem* BrokerFileService::SelectFileSystem(const BrokerRequest& request) const {
  // The kernel would read the name "..\0x" as "..".
  if (request.text.find('\0') != std::string::npos) return nullptr;
  if ((request.open_flags & ~(kReadFlags | kWriteFlags)) != 0) return nullptr;
  if (IsReadOnly(request) && IsPublicProcPath(request.text)) return &GetRealFileSystem();
  if (IsReadOnly(request) && IsStorePath(request.text, store_directory_))
    return store_file_system_.get();
  const std::filesystem::path relative_path =
      std::filesystem::path(request.text).lexically_relative(cache_directory_).lexically_normal();
  if (relative_path.empty()) return nullptr;
  // The cache directory may also hold the administrator's files, such as the configuration.
  constexpr std::string_view kDataPrefix = "data-";
  const std::string name = *relative_path.begin();
  const bool is_allowed =
      name == "tags" || name == "trust" || name == "repositories" || name == "mounts" ||
      (name == "." && IsReadOnly(request)) ||
      (name.starts_with(kDataPrefix) && ParseUint64(name.substr(kDataPrefix.size())));
  return is_allowed ? cache_file_system_.get() : nullptr;
}

}  // namespace zenith
