// How srun gets the PinRecord of a job that has no batch script to inherit it from. FetchRecord and
// SynchronizeRecords put the record of the job's first node in srun's environment, and return an
// error message or nullopt. They do nothing for a job with one node, unless `is_needed_by_srun`.
#pragma once

#include <optional>
#include <string>

namespace zenith {

// Returns "" outside an allocation.
std::string GetLastNodeName();

// For an srun in the shell of salloc. Runs a step on the first node. If that selects the revisions,
// SynchronizeRecords stores them on all nodes, so that they outlive the first, unless another node
// runs the batch script. A failure of the first step sets kSilentNodeVariable.
std::optional<std::string> FetchRecord(bool is_needed_by_srun);

// For an srun whose record has no mount, because the job's first node had none. Runs a step on the
// last node, and adds its revisions to the record. Does nothing if no third node could need them.
std::optional<std::string> FetchLastNodeRecord();

// For an srun that can no longer change the environment of its tasks. Runs a step on all nodes, and
// if their records differ, a second one that replaces them. A mount that the first node lacks gets
// the revision of the first one that has it.
std::optional<std::string> SynchronizeRecords();

}  // namespace zenith
