// A copy of a replica's epoch in shared memory, which no snapshot of its disk includes. It shows
// that a restarted process has found the record that the previous one left. A reboot erases it.
#pragma once

#include "replication/node_record.h"

namespace zenith {

// Stores the witness of `record` if `record.is_witnessed`, and otherwise removes the replica's. A
// failure leaves no witness that this user would accept.
void UpdateEpochWitness(const replication::NodeRecord& record);

bool HasEpochWitness(const replication::NodeRecord& record);

}  // namespace zenith
