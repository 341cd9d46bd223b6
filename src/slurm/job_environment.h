// What the plugin needs to know about a job both in srun and in slurmstepd.
#pragma once

#include "slurm/pin_record.h"
#include "slurm/spank_api.h"

namespace zenith {

inline constexpr const char* kOptOutVariable = "ZENITH_PIN";

// An unset variable is empty.
std::string GetJobVariable(spank_t spank, const char* name);
// Returns 0 if `item` is not available.
uint32_t GetNumberItem(spank_t spank, int item);

bool IsPinningDisabled(spank_t spank);
bool IsAuxiliaryStep(spank_t spank);

// Ignores the record of another job, from which this one was submitted. The components of a
// heterogeneous job have their own IDs, and SLURM_JOB_ID is that of the first.
std::optional<PinRecord> GetInheritedRecord(spank_t spank);

// Returns `mount_point`, and the other paths that show the whole tree of its Zenith file system.
std::vector<std::string> ListAliases(const MountTable& table, const std::string& mount_point);

// Tells the user why the job cannot be pinned.
void LogFailure(const std::string& message);

}  // namespace zenith
