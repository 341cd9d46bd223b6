// The SPANK plugin that pins all steps of a Slurm job, on all its nodes, to the same revisions.
//
// The first step on the job's first node selects them and stores a PinRecord there. Other nodes get
// the record in the environment of srun, which inherits it from the batch script or else fetches it
// from the first node.
//
// A failure on a node ends the affected tasks instead of being returned, because Slurm may drain
// the node for an error that one job has caused.

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <cstring>
#include <vector>

#include "base/file_descriptor.h"
#include "slurm/pin_record.h"
#include "slurm/record_exchange.h"
#include "slurm/slurm_release.h"
#include "slurm/spank_api.h"
#include "slurm/subprocess.h"

namespace zenith {
namespace {

constexpr const char* kOptOutVariable = "ZENITH_PIN";
constexpr const char* kOptOutPath = "/etc/zenith/no-job-pinning";
constexpr std::chrono::seconds kRevisionTimeout{60};
constexpr int kMaxVariableBytes = 128 << 10;

// The state of one slurmstepd, which serves one step. Its tasks inherit a copy.
struct Step {
  Pins pins;
  std::optional<std::string> error;
  std::string warning;
  std::vector<FileDescriptor> mount_roots;  // Keep the host's mounts from being unmounted.
} step;

// Reads the environment of the job, in srun or in slurmstepd. An unset variable is empty.
std::string GetJobVariable(spank_t spank, const char* name) {
  if (spank_remote(spank) != 1) return std::getenv(name) != nullptr ? std::getenv(name) : "";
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

// Ignores the record of another job, from which this one was submitted. The components of a
// heterogeneous job have their own IDs, and SLURM_JOB_ID is that of the first.
std::optional<PinRecord> GetInheritedRecord(spank_t spank) {
  PinRecord record = ParsePinRecord(GetJobVariable(spank, kRecordVariable));
  if (record.job_id == 0) return std::nullopt;
  if (record.job_id == GetNumberItem(spank, kSpankItemJobId)) return record;
  if (std::to_string(record.job_id) == GetJobVariable(spank, "SLURM_JOB_ID")) return record;
  return std::nullopt;
}

// This node may use a replica that lags behind the first node's. PinTask reports a timeout.
void WaitForRevision(const std::string& mount_point, uint64_t revision,
                     std::chrono::steady_clock::time_point deadline) {
  const std::string path = mount_point + "/.zenith/revisions/" + std::to_string(revision);
  while (access(path.c_str(), F_OK) != 0 && std::chrono::steady_clock::now() < deadline) sleep(1);
}

// Runs in slurmstepd, as root. Returns an error message, or nullopt.
std::optional<std::string> SelectStepPins(spank_t spank, const char* zenith_path) {
  std::string output;
  if (!RunCommand({zenith_path, "pins"}, {}, output)) return "zenith pins failed: " + output;
  PinRecord record = {GetNumberItem(spank, kSpankItemJobId), ParsePinListing(output)};
  if (output.find("warning: ") != std::string::npos)
    step.warning = output.substr(0, output.find("\n/"));
  step.pins = record.pins;
  // A batch step starts the job, also when that is requeued.
  const bool is_batch_step = GetNumberItem(spank, kSpankItemStepId) == kSlurmBatchStepId;
  const std::optional<PinRecord> inherited =
      is_batch_step ? std::nullopt : GetInheritedRecord(spank);
  if (inherited) {
    for (const auto& [mount_point, revision] : inherited->pins) record.pins[mount_point] = revision;
  }
  std::optional<PinRecord> stored = StoreNodeRecord(record, is_batch_step || inherited);
  if (!stored) return std::string("cannot store the job's revisions: ") + std::strerror(errno);
  if (inherited) stored->job_id = inherited->job_id;

  const auto deadline = std::chrono::steady_clock::now() + kRevisionTimeout;
  // The user controls the inherited record, so it selects revisions but never paths.
  for (auto& [mount_point, revision] : step.pins) {
    const uint64_t newest_revision = revision;
    revision = stored->pins.emplace(mount_point, revision).first->second;
    if (newest_revision == kNoRevision) revision = kNoRevision;
    if (revision == kNoRevision) continue;
    if (revision > newest_revision) WaitForRevision(mount_point, revision, deadline);
    step.mount_roots.emplace_back(open(mount_point.c_str(), O_PATH | O_CLOEXEC));
  }
  if (spank_setenv(spank, kRecordVariable, FormatPinRecord(*stored).c_str(), 1) != kSpankSuccess)
    return std::string("cannot set ") + kRecordVariable;
  spank_unsetenv(spank, "ZENITH_REVISION");
  if (const Pins readable = GetReadablePins(step.pins); readable.size() == 1)
    spank_setenv(spank, "ZENITH_REVISION", std::to_string(readable.begin()->second).c_str(), 1);
  return std::nullopt;
}

// Runs in a task, as root. Returns an error message, or nullopt.
std::optional<std::string> PinTask() {
  if (step.error || step.pins.empty()) return step.error;
  if (!step.warning.empty()) slurm_error("%s", step.warning.c_str());
  if (unshare(CLONE_NEWNS) != 0)
    return std::string("create a mount namespace: ") + std::strerror(errno);
  return MountRevisions(step.pins);
}

bool IsSrunWithoutRecord(spank_t spank) {
  return spank_context() == kSpankContextSrun && !IsAuxiliaryStep() && !IsPinningDisabled(spank) &&
         !GetInheritedRecord(spank);
}

void LogFailure(const std::string& message) {
  slurm_error("zenith: cannot pin the job (%s=no runs it unpinned): %s", kOptOutVariable,
              message.c_str());
}

}  // namespace
}  // namespace zenith

#pragma GCC visibility push(default)
extern "C" {

extern const char plugin_name[] = "zenith";
extern const char plugin_type[] = "spank";
unsigned plugin_version = zenith::FindSlurmRelease();

// The one argument in plugstack.conf is the path of the zenith program.
int slurm_spank_init_post_opt(spank_t spank, int argument_count, char** arguments) {
  if (spank_remote(spank) == 1 && !zenith::IsPinningDisabled(spank)) {
    zenith::step.error =
        zenith::SelectStepPins(spank, argument_count > 0 ? arguments[0] : "/usr/bin/zenith");
  }
  // After a failure, slurm_spank_local_user_init tries again.
  if (zenith::IsSrunWithoutRecord(spank)) zenith::FetchRecord();
  return zenith::kSpankSuccess;
}

int slurm_spank_task_init_privileged(spank_t, int, char**) {
  if (const std::optional<std::string> error = zenith::PinTask()) {
    zenith::LogFailure(*error);
    _exit(EXIT_FAILURE);
  }
  return zenith::kSpankSuccess;
}

// An srun that creates the job, or has --jobid, knows the job only now, when it has already copied
// the environment for its tasks.
int slurm_spank_local_user_init(spank_t spank, int, char**) {
  if (!zenith::IsSrunWithoutRecord(spank)) return zenith::kSpankSuccess;
  const std::optional<std::string> error = zenith::SynchronizeRecords();
  if (error) zenith::LogFailure(*error);
  return error ? zenith::kSpankFailure : zenith::kSpankSuccess;
}

int slurm_spank_job_epilog(spank_t spank, int, char**) {
  zenith::RemoveNodeRecord(zenith::GetNumberItem(spank, zenith::kSpankItemJobId));
  return zenith::kSpankSuccess;
}

}  // extern "C"
#pragma GCC visibility pop
