#include "slurm/srun_hooks.h"

#include <cstdlib>
#include <map>

#include "slurm/forwarded_files.h"
#include "slurm/job_environment.h"
#include "slurm/record_exchange.h"
#include "slurm/srun_restart.h"
#include "slurm/subprocess.h"

namespace zenith {
namespace {

// Set in an srun that has pinned itself. Only its caller's pins override those of the job.
std::optional<Pins> pins_before_restart;

std::string forwarded_files;

Pins ListCallerPins() {
  return pins_before_restart.value_or(ListMountedPins(ReadMountTable().value_or(MountTable())));
}

bool IsPinningSrun(spank_t spank) {
  return spank_context() == kSpankContextSrun && !IsAuxiliaryStep(spank) &&
         !IsPinningDisabled(spank);
}

void CompleteRecord(spank_t spank, bool is_needed_by_srun) {
  // After a failure, slurm_spank_local_user_init tries again.
  if (!GetInheritedRecord(spank) && GetOwnVariable(kSilentNodeVariable).empty())
    FetchRecord(is_needed_by_srun);
  // After a failure, only the last node reads its mounts.
  if (const std::optional<PinRecord> record = GetInheritedRecord(spank);
      record && record->pins.empty())
    FetchLastNodeRecord();
}

// Returns the runs that pin the live trees of its node to the job's revisions.
std::vector<RunArguments> ListJobRuns(spank_t spank) {
  const MountTable table = ReadMountTable().value_or(MountTable());
  std::map<dev_t, std::string> live_mount_points;
  for (const MountInfo& mount : table) {
    if (mount.is_zenith() && mount.root == "/" && FindTopMount(table, mount.mount_point) == &mount)
      live_mount_points.emplace(mount.device_number, mount.mount_point);
  }
  if (live_mount_points.empty()) return {};
  CompleteRecord(spank, /*is_needed_by_srun=*/true);
  const Pins job_pins = GetInheritedRecord(spank).value_or(PinRecord()).pins;
  std::vector<RunArguments> runs;
  for (const auto& [device_number, mount_point] : live_mount_points) {
    const uint64_t revision =
        FindPin(job_pins, ListAliases(table, mount_point)).value_or(kNoRevision);
    if (IsRevision(revision)) runs.push_back({mount_point, "--revision", FormatRevision(revision)});
  }
  return runs;
}

}  // namespace

void InitializeSrun(spank_t spank, const char* zenith_path) {
  pins_before_restart = TakePinsBeforeRestart();
  const Pins caller_pins = ListCallerPins();
  setenv(kCallerPinsVariable, FormatPins(caller_pins).c_str(), 1);
  if (!IsAuxiliaryStep(spank)) setenv(kLastNodeVariable, GetLastNodeName().c_str(), 1);
  if (pins_before_restart || !IsPinningSrun(spank)) return;
  std::vector<RunArguments> runs = ListJobRuns(spank);
  // The files that the tasks compare must not change while the job is queued.
  if (runs.empty() && caller_pins.empty() && MayForwardMountedFiles()) runs.push_back({"--all"});
  if (!runs.empty()) RestartSrun(zenith_path, runs, caller_pins);
}

void PrepareTaskEnvironment(spank_t spank) {
  if (!IsPinningSrun(spank)) return;
  forwarded_files = DescribeForwardedFiles(ListCallerPins());
  setenv(kForwardedFilesVariable, forwarded_files.c_str(), 1);
  CompleteRecord(spank, /*is_needed_by_srun=*/false);
}

std::optional<std::string> PrepareTaskLaunch(spank_t spank) {
  if (!IsPinningSrun(spank)) return std::nullopt;
  // If srun could not pin itself, the live tree may have switched while the step was queued.
  if (auto error = VerifyForwardedFiles(forwarded_files)) return error;
  return GetInheritedRecord(spank) ? std::nullopt : SynchronizeRecords();
}

}  // namespace zenith
