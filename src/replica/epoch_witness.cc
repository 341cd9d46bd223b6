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

}  // namespace

void UpdateEpochWitness(const replication::NodeRecord& record) {
  if (record.default_name.empty() || (record.is_witnessed && HasEpochWitness(record))) return;
  WriteWitness(GetWitnessPath(record),
               record.is_witnessed && record.epoch ? FormatWitness(*record.epoch) : "");
}

bool HasEpochWitness(const replication::NodeRecord& record) {
  return record.epoch && ReadWitness(GetWitnessPath(record)) == FormatWitness(*record.epoch);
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
