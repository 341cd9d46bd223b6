// srun reads the files of --input, --bcast and --multi-prog itself, and forwards their content to
// the tasks. It cannot be pinned to the job's revisions if it creates the job or has --jobid, so
// the tasks compare those files with their own. sbatch likewise copies the batch script.
#pragma once

#include <optional>
#include <string>

#include "pin/pins.h"

namespace zenith {

// Passes the result of DescribeForwardedFiles to the tasks.
inline constexpr const char* kForwardedFilesVariable = "SLURM_ZENITH_FORWARDED_FILES";
// Passes the result of DescribeBatchScripts to the batch step.
inline constexpr const char* kBatchScriptsVariable = "SLURM_ZENITH_BATCH_SCRIPTS";

// Runs in srun, before it has parsed its options. Returns true if it may forward a file of a mount.
bool MayForwardMountedFiles();

// Runs in srun, directly after it has parsed its options. Returns "[PATH REVISION CHECKSUM]..." for
// the files that it will forward from the mounts that are not in `caller_pins`.
std::string DescribeForwardedFiles(const Pins& caller_pins);

// Returns an error message if the caller sees other content in a file of `description`, or nullopt.
// The user controls `description`, so the caller must have no privileges.
std::optional<std::string> VerifyForwardedFiles(const std::string& description);

// Runs in sbatch. Returns "[PATH CHECKSUM]..." for the files of mounts that may be the batch
// script.
std::string DescribeBatchScripts();

// If `copy_path` is a copy of a script of `description`, and the caller sees other content in that
// script, overwrites the copy with it. Returns an error message, or nullopt. The caller must have
// no privileges.
std::optional<std::string> UpdateBatchScript(const std::string& description,
                                             const std::string& copy_path);

}  // namespace zenith
