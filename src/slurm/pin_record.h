// The revisions of one Slurm job, as they pass between its steps and nodes.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "pin/pins.h"

namespace zenith {

// srun passes on variables that start with SLURM_ even with --export=NONE.
inline constexpr const char* kRecordVariable = "SLURM_ZENITH_PINS";
// The revisions that srun itself sees, which take precedence over the job's in its step.
inline constexpr const char* kCallerPinsVariable = "SLURM_ZENITH_CALLER_PINS";
// The job's last node. In a step, SLURM_JOB_NODELIST may hold only that step's nodes.
inline constexpr const char* kLastNodeVariable = "SLURM_ZENITH_LAST_NODE";
// Set if the job's first node has not answered srun. No other node may then select revisions anew.
inline constexpr const char* kSilentNodeVariable = "SLURM_ZENITH_SILENT_NODE";
// In an auxiliary step, the RecordSource of its node's record, as a number.
inline constexpr const char* kRecordSourceVariable = "SLURM_ZENITH_RECORD_SOURCE";

enum class RecordSource { kEarlierStep = 0, kThisStep = 1, kBatchStep = 2 };

struct PinRecord {
  uint32_t job_id = 0;  // 0 if there is no record.
  Pins pins;
};

// The text is the job's ID, followed by that of FormatPins.
std::string FormatPinRecord(const PinRecord& record);
PinRecord ParsePinRecord(const std::string& text);

// Parses the output of `zenith pins`, which may be mixed with warnings.
Pins ParsePinListing(const std::string& text);

// Nodes may name one file system by different mount points. Returns the value that `pins` has for
// any of `mount_points`, kNoRevision if it has two revisions for them, and nullopt if it has none.
std::optional<uint64_t> FindPin(const Pins& pins, const std::vector<std::string>& mount_points);

// Returns kThisStep if this node has no record of the job.
RecordSource GetNodeRecordSource(uint32_t job_id);
// Notes that this node runs the job's batch script. Returns false with errno set.
[[nodiscard]] bool MarkBatchNode(uint32_t job_id);
// A record is tentative from its selection in an auxiliary step until a step of the job's own has
// inherited one: another node may run the batch script. MarkTentative returns false with errno set.
[[nodiscard]] bool MarkTentative(uint32_t job_id);
bool IsTentative(uint32_t job_id);
void ClearTentative(uint32_t job_id);
// Stores `record` on this node unless its job has a record and `overwrite` is false. Returns the
// stored record, or nullopt with errno set. Several processes may call this at once.
std::optional<PinRecord> StoreNodeRecord(const PinRecord& record, bool overwrite);
// Returns nullopt with errno set if this node has no record of the job.
std::optional<PinRecord> LoadNodeRecord(uint32_t job_id);
void RemoveNodeRecord(uint32_t job_id);

}  // namespace zenith
