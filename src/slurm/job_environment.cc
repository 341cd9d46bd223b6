#include "slurm/job_environment.h"

#include <unistd.h>

#include "slurm/subprocess.h"

namespace zenith {
namespace {

constexpr int kMaxVariableBytes = 128 << 10;

}  // namespace

std::string GetJobVariable(spank_t spank, const char* name) {
  if (spank_remote(spank) != 1) return GetOwnVariable(name);
  std::vector<char> value(kMaxVariableBytes);
  return spank_getenv(spank, name, value.data(), kMaxVariableBytes) == kSpankSuccess ? value.data()
                                                                                     : "";
}

uint32_t GetNumberItem(spank_t spank, int item) {
  uint32_t value = 0;
  spank_get_item(spank, item, &value);
  return value;
}

bool IsPinningDisabled(spank_t spank) {
  return access(kOptOutPath, F_OK) == 0 || GetJobVariable(spank, kOptOutVariable) == "no";
}

std::optional<PinRecord> GetInheritedRecord(spank_t spank) {
  PinRecord record = ParsePinRecord(GetJobVariable(spank, kRecordVariable));
  if (record.job_id == 0) return std::nullopt;
  if (record.job_id == GetNumberItem(spank, kSpankItemJobId)) return record;
  if (std::to_string(record.job_id) == GetJobVariable(spank, "SLURM_JOB_ID")) return record;
  return std::nullopt;
}

bool IsAuxiliaryStep(spank_t spank) {
  return !GetJobVariable(spank, kAuxiliaryStepVariable).empty();
}

std::vector<std::string> ListAliases(const MountTable& table, const std::string& mount_point) {
  std::vector<std::string> aliases = {mount_point};
  const MountInfo* named = FindTopMount(table, mount_point);
  for (const MountInfo& mount : table) {
    if (named != nullptr && mount.device_number == named->device_number &&
        GetLivePath(table, mount) == "/" && FindTopMount(table, mount.mount_point) == &mount) {
      aliases.push_back(mount.mount_point);
    }
  }
  return aliases;
}

void LogFailure(const std::string& message) {
  slurm_error("zenith: cannot pin the job (%s=no runs it unpinned): %s", kOptOutVariable,
              message.c_str());
}

}  // namespace zenith
