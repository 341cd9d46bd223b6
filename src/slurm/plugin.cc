// The SPANK plugin that pins all steps of a Slurm job, on all its nodes, to the same revisions.
//
// The first step on the job's first node selects them and stores a PinRecord there. Other nodes get
// the record in the environment of srun, which inherits it from the batch script or else fetches it
// from the first node. An srun that is itself pinned, as by `zenith run --tag`, gives its step the
// revisions that it sees. Any other srun pins itself to those of the job, if it can know them.
//
// A failure on a node ends the affected tasks instead of being returned, because Slurm may drain
// the node for an error that one job has caused. A node that can pin no job drains itself.

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <vector>

#include "base/file_descriptor.h"
#include "pin/mount_calls.h"
#include "slurm/forwarded_files.h"
#include "slurm/job_environment.h"
#include "slurm/job_namespace.h"
#include "slurm/node_drain.h"
#include "slurm/pin_record.h"
#include "slurm/slurm_release.h"
#include "slurm/spank_api.h"
#include "slurm/srun_hooks.h"
#include "slurm/subprocess.h"
#include "slurm/task_start_check.h"

namespace zenith {
namespace {

// The state of one slurmstepd, which serves one step. Its tasks inherit a copy.
struct Step {
  uint32_t job_id = 0;
  std::optional<Pins> pins;  // Absent if the step is not pinned.
  bool has_job_pins = true;  // False if srun has other revisions than the job.
  TaskStartCheck start_check;
  std::string forwarded_files;
  std::string batch_scripts;
  std::optional<std::string> error;
  std::vector<std::string> warnings;
  std::vector<FileDescriptor> mount_roots;  // Keep the host's automounts from expiring.
  BackgroundCommand watcher;  // Ends the reads of a mount whose processes were all killed.
} step;

bool IsBatchStep(spank_t spank) {
  return GetNumberItem(spank, kSpankItemStepId) == kSlurmBatchStepId;
}

// A batch step has no srun, and may inherit the variable from the job that has submitted it.
Pins GetCallerPins(spank_t spank) {
  return IsBatchStep(spank) ? Pins() : ParsePins(GetJobVariable(spank, kCallerPinsVariable));
}

// Returns true if the job's `variable` names the node of this slurmstepd.
bool IsOwnNode(spank_t spank, const char* variable) {
  const std::string name = GetOwnVariable("SLURMD_NODENAME");
  return !name.empty() && GetJobVariable(spank, variable) == name;
}

// Returns false if a node that has not answered srun may have the only record of the job.
bool MaySelectRevisions(spank_t spank) {
  return IsBatchStep(spank) || GetInheritedRecord(spank) ||
         GetJobVariable(spank, kSilentNodeVariable).empty() ||
         IsOwnNode(spank, kSilentNodeVariable);
}

// Stores the job's record on this node. `listed_pins` apply to the mounts that the job has no
// revision for. Returns the record, or nullopt with errno set.
std::optional<PinRecord> UpdateRecord(spank_t spank, const MountTable& table,
                                      const Pins& listed_pins) {
  Pins node_pins;
  for (const auto& [mount_point, revision] : listed_pins) {
    // Version 0.1.0 parses no other word than that of kNoRevision.
    for (const std::string& alias : ListAliases(table, mount_point))
      node_pins[alias] = IsRevision(revision) ? revision : kNoRevision;
  }
  // Nodes cannot agree on a mount that the job's record lacks, so only one of them may read it.
  Pins late_pins = node_pins;
  if (!IsOwnNode(spank, kLastNodeVariable)) {
    for (auto& [mount_point, revision] : late_pins) revision = kNoRevision;
  }
  // A batch step starts the job, also when that is requeued.
  const std::optional<PinRecord> inherited =
      IsBatchStep(spank) ? std::nullopt : GetInheritedRecord(spank);
  const auto make_record = [&](const Pins& stored_pins) {
    PinRecord record = {step.job_id, inherited ? inherited->pins : Pins()};
    // srun may have asked a node that has selected anew, because it does not run the batch script.
    if (IsAuxiliaryStep(spank) && GetNodeRecordSource(step.job_id) == RecordSource::kBatchStep) {
      for (const auto& [mount_point, revision] : stored_pins) record.pins[mount_point] = revision;
    }
    const auto add_pins = [&](const Pins& added_pins, bool is_any_path_allowed) {
      const Pins earlier_pins = record.pins;
      for (const auto& [mount_point, revision] : added_pins) {
        if (!is_any_path_allowed && !node_pins.contains(mount_point)) continue;
        record.pins.emplace(
            mount_point, FindPin(earlier_pins, ListAliases(table, mount_point)).value_or(revision));
      }
    };
    // The user controls `inherited`, so its paths must not accumulate from step to step.
    add_pins(stored_pins, /*is_any_path_allowed=*/!inherited);
    add_pins(late_pins, /*is_any_path_allowed=*/false);
    return record;
  };
  const std::optional<PinRecord> stored =
      StoreNodeRecord(make_record(inherited ? Pins() : node_pins), IsBatchStep(spank));
  if (!stored) return std::nullopt;
  PinRecord record = make_record(stored->pins);
  if (record.pins != stored->pins && !StoreNodeRecord(record, /*overwrite=*/true))
    return std::nullopt;
  if (inherited) record.job_id = inherited->job_id;
  return record;
}

// Returns the revisions that a step of a running job will get on this node's mounts.
Pins ListKnownStepPins(spank_t spank) {
  const MountTable table = ReadMountTable().value_or(MountTable());
  Pins pins;
  for (const Pins& source :
       {GetCallerPins(spank), GetInheritedRecord(spank).value_or(PinRecord()).pins,
        LoadNodeRecord(step.job_id).value_or(PinRecord()).pins}) {
    for (const MountInfo& mount : table) {
      if (GetLivePath(table, mount) != "/") continue;
      if (const std::optional<uint64_t> revision =
              FindPin(source, ListAliases(table, mount.mount_point)))
        pins.emplace(mount.mount_point, *revision);
    }
  }
  return pins;
}

// Prepares the mount for `revision`, which another node has selected. Never waits for the network.
void ExpectRevision(const char* zenith_path, const std::string& mount_point, uint64_t revision) {
  std::string output;
  const std::string pin = FormatPins({{mount_point, revision}});
  RunCommand({zenith_path, "pins", "--expect", pin.c_str()}, {}, output);
  // A task that reads nothing must not notice that its node lacks a revision.
  if (!IsRevision(revision)) step.warnings.push_back(output.substr(0, output.find('\n')));
}

// One task of a job array has the array's own ID, which scontrol would apply to all its tasks.
std::string FormatJobId(spank_t spank) {
  const uint32_t task_id = GetNumberItem(spank, kSpankItemArrayTaskId);
  const bool has_array_id =
      task_id != kSlurmNoValue && GetNumberItem(spank, kSpankItemArrayJobId) == step.job_id;
  return std::to_string(step.job_id) + (has_array_id ? "_" + std::to_string(task_id) : "");
}

// For a node that can pin no job.
void LeaveService(spank_t spank, const std::string& cause) {
  if (DrainNode("zenith: " + cause) && IsBatchStep(spank)) RequeueJob(FormatJobId(spank));
}

// Runs in slurmstepd, as root. Returns an error message, or nullopt.
std::optional<std::string> SelectStepPins(spank_t spank, const char* zenith_path) {
  std::string output;
  step.job_id = GetNumberItem(spank, kSpankItemJobId);
  std::vector<const char*> command = {zenith_path, "pins"};
  std::string known_pins;
  if (!IsBatchStep(spank) &&
      (GetInheritedRecord(spank) || GetNodeRecordSource(step.job_id) != RecordSource::kThisStep)) {
    command.push_back("--running-job");
    known_pins = FormatPins(ListKnownStepPins(spank));
    if (!known_pins.empty()) command.insert(command.end(), {"--job-pins", known_pins.c_str()});
  }
  if (!RunCommand(command, {}, output)) {
    if (const size_t cause_index = output.find(kUnfitNodeMessage); cause_index != std::string::npos)
      LeaveService(spank, output.substr(cause_index));
    return "zenith pins failed: " + output;
  }
  if (IsBatchStep(spank)) ReleaseJobNamespaces(step.job_id);
  const Pins node_pins = ParsePinListing(output);
  if (prctl(PR_CAPBSET_READ, CAP_SYS_ADMIN) == 0) {
    const std::string cause = std::string(kUnfitNodeMessage) +
                              ", because slurmd lacks CAP_SYS_ADMIN; grant it, or create " +
                              kOptOutPath;
    LeaveService(spank, cause);
    return cause;
  }
  const std::optional<MountTable> table = ReadMountTable();
  if (!table) return DescribeErrno("read /proc/self/mountinfo");
  const RecordSource source = GetNodeRecordSource(step.job_id);
  if (source == RecordSource::kThisStep && !MaySelectRevisions(spank)) {
    if (IsAuxiliaryStep(spank)) return std::nullopt;  // Another node may have the record.
    return "the job's first node has not answered, and this node lacks the job's revisions";
  }
  if (IsAuxiliaryStep(spank)) {
    if (source == RecordSource::kThisStep && !MarkTentative(step.job_id))
      return DescribeErrno("cannot store the job's revisions");
    // The srun of the earlier step may not have asked the other nodes yet, or may have been killed.
    const bool is_tentative = source == RecordSource::kEarlierStep && IsTentative(step.job_id);
    const RecordSource reported = is_tentative ? RecordSource::kThisStep : source;
    spank_setenv(spank, kRecordSourceVariable, std::to_string(static_cast<int>(reported)).c_str(),
                 1);
  }
  const std::optional<PinRecord> record = UpdateRecord(spank, *table, node_pins);
  if (!record || (IsBatchStep(spank) && !MarkBatchNode(step.job_id)))
    return DescribeErrno("cannot store the job's revisions");
  if (spank_setenv(spank, kRecordVariable, FormatPinRecord(*record).c_str(), 1) != kSpankSuccess)
    return std::string("cannot set ") + kRecordVariable;
  if (IsAuxiliaryStep(spank)) return std::nullopt;  // It only prints the record.
  if (GetInheritedRecord(spank)) ClearTentative(step.job_id);

  if (output.find("warning: ") != std::string::npos)
    step.warnings.push_back(output.substr(0, output.find("\n/")));
  // The user controls both sets of pins, so they provide revisions but never paths.
  const Pins caller_pins = GetCallerPins(spank);
  Pins& pins = step.pins.emplace(node_pins);
  for (auto& [mount_point, revision] : pins) {
    const std::vector<std::string> aliases = ListAliases(*table, mount_point);
    const uint64_t job_revision = FindPin(record->pins, aliases).value_or(kNoRevision);
    const uint64_t selected = FindPin(caller_pins, aliases).value_or(job_revision);
    if (selected != job_revision) step.has_job_pins = false;
    if (IsRevision(revision) && selected != revision) {
      revision = IsRevision(selected) ? selected : kNoRevision;
      ExpectRevision(zenith_path, mount_point, revision);
    }
    if (IsRevision(revision)) step.start_check.AddMount(*table, mount_point, revision);
  }
  for (const std::string& path : ListExpiringMounts(*table, pins))
    step.mount_roots.emplace_back(open(path.c_str(), O_PATH | O_CLOEXEC));
  if (const Pins readable = GetReadablePins(pins); !readable.empty())
    step.watcher.Start({zenith_path, "pins", "--watch", FormatPins(readable).c_str()});
  if (!IsBatchStep(spank)) step.forwarded_files = GetJobVariable(spank, kForwardedFilesVariable);
  // With --export-file, sbatch passes on only the variables of the job control environment.
  const std::string control_variable = std::string("SLURM_SPANK_") + kBatchScriptsVariable;
  for (const char* name : {kBatchScriptsVariable, control_variable.c_str()}) {
    if (IsBatchStep(spank) && step.batch_scripts.empty())
      step.batch_scripts = GetJobVariable(spank, name);
    spank_unsetenv(spank, name);
  }
  spank_unsetenv(spank, kForwardedFilesVariable);
  spank_unsetenv(spank, kCallerPinsVariable);
  spank_unsetenv(spank, kLastNodeVariable);
  spank_unsetenv(spank, kSilentNodeVariable);
  spank_unsetenv(spank, "ZENITH_REVISION");
  if (const Pins readable = GetReadablePins(pins); readable.size() == 1)
    spank_setenv(spank, "ZENITH_REVISION", std::to_string(readable.begin()->second).c_str(), 1);
  return std::nullopt;
}

// Runs in a task, as root. Returns an error message, or nullopt.
std::optional<std::string> PinTask() {
  for (const std::string& warning : step.warnings) slurm_error("%s", warning.c_str());
  if (step.error || !step.pins) return step.error;
  step.start_check.RecordWorkingDirectory();
  return EnterJobNamespace(step.job_id, *step.pins, step.has_job_pins);
}

// Runs in a pinned task, as the job's user. Returns an error message, or nullopt.
std::optional<std::string> PinBatchScript(spank_t spank) {
  int argument_count = 0;
  char** arguments = nullptr;
  spank_get_item(spank, kSpankItemArguments, &argument_count, &arguments);
  return argument_count > 0 ? UpdateBatchScript(step.batch_scripts, arguments[0]) : std::nullopt;
}

void InitializeStep(spank_t spank, const char* zenith_path) {
  if (!IsPinningDisabled(spank)) {
    step.error = SelectStepPins(spank, zenith_path);
    return;
  }
  // `ZENITH_PIN=no srun` in a pinned job asks for exactly this difference.
  const bool is_intended =
      GetJobVariable(spank, kOptOutVariable) == "no" && GetInheritedRecord(spank);
  if (!is_intended && !GetCallerPins(spank).empty())
    step.warnings.emplace_back(
        "zenith: warning: srun is pinned, but its tasks are not: pinning is turned off");
}

// Runs in sbatch. The job starts later, with the revisions of that time.
void WarnAboutSubmitterPins(spank_t spank) {
  const Pins job_pins = ParsePinRecord(GetJobVariable(spank, kRecordVariable)).pins;
  const MountTable table = ReadMountTable().value_or(MountTable());
  for (const auto& [mount_point, revision] : ListMountedPins(table)) {
    const auto is_job_revision = [number = revision](const auto& pin) {
      return pin.second == number;
    };
    if (std::ranges::any_of(job_pins, is_job_revision) ||
        !GetLivePath(table, *FindTopMount(table, mount_point))) {
      continue;
    }
    std::fprintf(stderr,
                 "zenith: warning: the job does not inherit revision %s of %s; use `zenith run` "
                 "inside its script\n",
                 FormatRevision(revision).c_str(), mount_point.c_str());
  }
}

// The one argument in plugstack.conf is the path of the zenith program.
const char* GetZenithPath(int argument_count, char** arguments) {
  return argument_count > 0 ? arguments[0] : "/usr/bin/zenith";
}

int ExitTaskOnError(const std::optional<std::string>& error) {
  if (!error) return kSpankSuccess;
  LogFailure(*error);
  _exit(EXIT_FAILURE);
}

}  // namespace
}  // namespace zenith

#pragma GCC visibility push(default)
extern "C" {

extern const char plugin_name[] = "zenith";
extern const char plugin_type[] = "spank";
unsigned plugin_version = zenith::FindSlurmRelease();

int slurm_spank_init(spank_t spank, int argument_count, char** arguments) {
  if (spank_context() == zenith::kSpankContextSrun)
    zenith::InitializeSrun(spank, zenith::GetZenithPath(argument_count, arguments));
  return zenith::kSpankSuccess;
}

int slurm_spank_init_post_opt(spank_t spank, int argument_count, char** arguments) {
  if (spank_remote(spank) == 1) {
    zenith::InitializeStep(spank, zenith::GetZenithPath(argument_count, arguments));
  } else if (std::strcmp(program_invocation_short_name, "sbatch") == 0) {
    zenith::WarnAboutSubmitterPins(spank);
    const std::string scripts = zenith::DescribeBatchScripts();
    setenv(zenith::kBatchScriptsVariable, scripts.c_str(), 1);
    if (!scripts.empty())
      spank_job_control_setenv(spank, zenith::kBatchScriptsVariable, scripts.c_str(), 1);
  } else {
    zenith::PrepareTaskEnvironment(spank);
  }
  return zenith::kSpankSuccess;
}

int slurm_spank_task_init_privileged(spank_t, int, char**) {
  return zenith::ExitTaskOnError(zenith::PinTask());
}

int slurm_spank_task_init(spank_t spank, int, char**) {
  zenith::ExitTaskOnError(zenith::PinBatchScript(spank));
  zenith::ExitTaskOnError(zenith::VerifyForwardedFiles(zenith::step.forwarded_files));
  return zenith::ExitTaskOnError(zenith::step.start_check.Verify());
}

int slurm_spank_local_user_init(spank_t spank, int, char**) {
  const std::optional<std::string> error = zenith::PrepareTaskLaunch(spank);
  if (error) zenith::LogFailure(*error);
  return error ? zenith::kSpankFailure : zenith::kSpankSuccess;
}

int slurm_spank_exit(spank_t, int, char**) {
  zenith::step.watcher.Stop();
  return zenith::kSpankSuccess;
}

int slurm_spank_job_epilog(spank_t spank, int, char**) {
  const uint32_t job_id = zenith::GetNumberItem(spank, zenith::kSpankItemJobId);
  zenith::ReleaseJobNamespaces(job_id);
  zenith::RemoveNodeRecord(job_id);
  return zenith::kSpankSuccess;
}

}  // extern "C"
#pragma GCC visibility pop
