// A copy of a replica's epoch in shared memory, which no snapshot of its disk includes. It shows
// that a restarted process has found the record that the previous one left. A reboot erases it.
// An origin without replicas keeps its highest revision in the same way.
#pragma once

#include "replica/repository.h"
#include "replication/node_record.h"

namespace zenith {

// Stores the witness of `record` if it has `is_witnessed` or `first_instance`, and otherwise
// invalidates the replica's. A failure leaves no witness that this user would accept.
void UpdateEpochWitness(const replication::NodeRecord& record);

// Sets `is_witnessed` and `first_instance` of a `record` that was read from its file.
void LoadEpochWitness(replication::NodeRecord& record);

// These two need a head. The first raises the witness of the directory to the head's revision.
void UpdateRevisionWitness(const Repository& repository);
// Returns 0 if there is no witness.
uint64_t ReadRevisionWitness(const Repository& repository);

}  // namespace zenith
