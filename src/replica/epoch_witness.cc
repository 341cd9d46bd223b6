#include "replica/epoch_witness.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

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

}  // namespace

void UpdateEpochWitness(const replication::NodeRecord& record) {
  if (record.default_name.empty() || (record.is_witnessed && HasEpochWitness(record))) return;
  const std::string path = GetWitnessPath(record);
  std::error_code error;
  std::filesystem::remove(path, error);
  if (record.is_witnessed && record.epoch) {
    std::filesystem::create_symlink(FormatWitness(*record.epoch), path, error);
  }
}

bool HasEpochWitness(const replication::NodeRecord& record) {
  const std::string path = GetWitnessPath(record);
  struct stat attributes {};
  std::error_code error;
  return record.epoch && lstat(path.c_str(), &attributes) == 0 && attributes.st_uid == geteuid() &&
         std::filesystem::read_symlink(path, error) == FormatWitness(*record.epoch);
}

}  // namespace zenith
