// The revisions of one Slurm job, as they pass between its steps and nodes.
#pragma once

#include <cstdint>
#include <string>

#include "pin/pins.h"

namespace zenith {

// srun passes on variables that start with SLURM_ even with --export=NONE.
inline constexpr const char* kRecordVariable = "SLURM_ZENITH_PINS";
// The revisions that srun itself sees, which take precedence over the job's in its step.
inline constexpr const char* kCallerPinsVariable = "SLURM_ZENITH_CALLER_PINS";
// The job's last node. In a step, SLURM_JOB_NODELIST may hold only that step's nodes.
inline constexpr const char* kLastNodeVariable = "SLURM_ZENITH_LAST_NODE";

struct PinRecord {
  uint32_t job_id = 0;  // 0 if there is no record.
  Pins pins;
};

// The text is the job's ID, followed by that of FormatPins.
std::string FormatPinRecord(const PinRecord& record);
PinRecord ParsePinRecord(const std::string& text);

// Parses the output of `zenith pins`, which may be mixed with warnings.
Pins ParsePinListing(const std::string& text);

// Stores `record` on this node unless its job has a record and `overwrite` is false. Returns the
// stored record, or nullopt with errno set. Several processes may call this at once.
std::optional<PinRecord> StoreNodeRecord(const PinRecord& record, bool overwrite);
void RemoveNodeRecord(uint32_t job_id);

}  // namespace zenith
