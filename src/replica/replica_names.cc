#include "replica/replica_names.h"

#include <unistd.h>

#include <array>
#include <climits>
#include <filesystem>

#include "replication/json_decoding.h"

namespace zenith {

std::string LoadDefaultReplicaName(const Repository& repository, bool is_stale, uint16_t port) {
  const std::string path = repository.state_directory() + "/name";
  if (is_stale) repository.file_system().RemoveFile(path).IgnoreError();
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  std::error_code error;
  const std::string location =
      port != 0 ? std::to_string(port)
                : std::filesystem::canonical(repository.directory(), error).string();
  return ReadFile(repository.file_system(), path, kMiB)
      .value_or(fmt::format("{}:{}", host_name.data(), location));
}

Status StoreDefaultReplicaName(const Repository& repository, const std::string& name) {
  const std::string path = repository.state_directory() + "/name";
  if (repository.file_system().GetFileInfo(path).ok()) return OkStatus();
  return WriteFileDurably(repository.file_system(), path, name);
}

ReplicaNameStore::ReplicaNameStore(const Repository* repository)
    : file_system_(repository->file_system()),
      path_(repository->state_directory() + "/replica-names"),
      names_(DecodeJson<ReplicaNames>(
                 "replica names", ReadFile(file_system_, path_, kMiB).value_or(""),
                 [](const nlohmann::json& value) { return value.get<ReplicaNames>(); })
                 .value_or(ReplicaNames())) {}

ReplicaNames ReplicaNameStore::GetNames() const {
  const MutexLock lock(mutex_);
  return names_;
}

Status ReplicaNameStore::UpdateNames(absl::FunctionRef<void(ReplicaNames&)> update) {
  const MutexLock write_lock(write_mutex_);
  ReplicaNames names = GetNames();
  update(names);
  if (names == GetNames()) return OkStatus();
  ZENITH_RETURN_IF_ERROR(WriteFileDurably(file_system_, path_, SerializeJson(names)));
  const MutexLock lock(mutex_);
  names_ = std::move(names);
  return OkStatus();
}

}  // namespace zenith
