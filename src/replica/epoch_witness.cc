#include "replica/epoch_witness.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/text.h"

namespace zenith {
namespace {

// By name, because a replica may return on another of its earlier directories.
std::string GetWitnessPath(const replication::NodeRecord& record) {
  return fmt::format("/dev/shm/zenith-epoch-{}", ComputeHash(record.default_name));
}

// Replicas of several repositories have one name if they listen on one port of different addresses.
// So each also has a witness of its own. It counts only while another repository's replica has been
// the last to write the shared one, because 0.5.0 updates only that.
std::string GetRepositoryId(const replication::NodeRecord& record) {
  if (!record.repository || !record.repository->first_key_list) return "";
  return record.repository->first_key_list->ToHex();
}

std::string GetOwnWitnessPath(const replication::NodeRecord& record) {
  return fmt::format("{}-{}", GetWitnessPath(record), GetRepositoryId(record));
}

// Its target is the writer's repository id, a space, and the target that it gave the shared
// witness.
std::string GetLastWriterPath(const replication::NodeRecord& record) {
  return GetWitnessPath(record) + "-writer";
}

// The target of a symlink, which is written at once and takes no page.
std::string FormatWitness(const Epoch& epoch) {
  return fmt::format("{}-{}", epoch.id, epoch.limit);
}

// By path too, because a copy of the directory elsewhere may be an independent repository.
std::string GetRevisionWitnessPath(const Repository& repository) {
  std::error_code error;
  const std::string directory = std::filesystem::canonical(repository.directory(), error);
  const Hash id = repository.GetHead()->identity.first_key_list.value_or(Hash());
  return fmt::format("/dev/shm/zenith-revision-{}", ComputeHash(id.ToHex() + directory));
}

// Removes the witness if `target` is empty.
void WriteWitness(const std::string& path, const std::string& target) {
  std::error_code error;
  std::filesystem::remove(path, error);
  if (!target.empty()) std::filesystem::create_symlink(target, path, error);
}

// Returns "" unless this user has written `path`.
std::string ReadWitness(const std::string& path) {
  struct stat attributes {};
  if (lstat(path.c_str(), &attributes) != 0 || attributes.st_uid != geteuid()) return "";
  std::error_code error;
  return std::filesystem::read_symlink(path, error);
}

bool IsWitnessOfAnotherRepository(const replication::NodeRecord& record) {
  const std::string id = GetRepositoryId(record);
  std::error_code error;
  if (id.empty() || !std::filesystem::is_symlink(GetWitnessPath(record), error)) return false;
  const std::string target = ReadWitness(GetWitnessPath(record));
  if (target.empty()) return true;  // Another user has written it, so this one cannot.
  const std::string writer = ReadWitness(GetLastWriterPath(record));
  return writer.ends_with(" " + target) && !writer.starts_with(id);
}

std::string ReadEpochWitness(const replication::NodeRecord& record) {
  return ReadWitness(IsWitnessOfAnotherRepository(record) ? GetOwnWitnessPath(record)
                                                          : GetWitnessPath(record));
}

}  // namespace

void UpdateEpochWitness(const replication::NodeRecord& record) {
  // A removal would also invalidate the witness of another repository's replica.
  std::string target = "none";
  if (record.epoch && record.is_witnessed) {
    target = FormatWitness(*record.epoch);
  } else if (record.epoch && !record.first_instance.empty()) {
    target = fmt::format("{}-{}", FormatWitness(*record.epoch), record.first_instance);
  }
  if (record.default_name.empty()) return;
  const std::string id = GetRepositoryId(record);
  // After an upgrade, only the shared witness exists.
  if (ReadEpochWitness(record) == target &&
      (id.empty() || ReadWitness(GetOwnWitnessPath(record)) == target)) {
    return;
  }
  if (!id.empty()) {
    WriteWitness(GetOwnWitnessPath(record), target);
    WriteWitness(GetLastWriterPath(record), fmt::format("{} {}", id, target));
  } else {
    WriteWitness(GetLastWriterPath(record), "");
  }
  WriteWitness(GetWitnessPath(record), target);
}

void LoadEpochWitness(replication::NodeRecord& record) {
  if (!record.epoch) return;
  const std::string target = ReadEpochWitness(record);
  record.is_witnessed = target == FormatWitness(*record.epoch);
  const std::string prefix = FormatWitness(*record.epoch) + "-";
  record.first_instance = target.starts_with(prefix) ? target.substr(prefix.size()) : "";
}

void UpdateRevisionWitness(const Repository& repository) {
  const uint64_t revision = repository.GetHead()->manifest.revision;
  if (revision <= ReadRevisionWitness(repository)) return;
  WriteWitness(GetRevisionWitnessPath(repository), std::to_string(revision));
}

uint64_t ReadRevisionWitness(const Repository& repository) {
  return ParseUint64(ReadWitness(GetRevisionWitnessPath(repository))).value_or(0);
}

}  // namespace zenith
