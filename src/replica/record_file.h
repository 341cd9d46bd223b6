// The file state/epoch, which holds a node's NodeRecord.
#pragma once

#include "replica/repository.h"
#include "replication/node_record.h"

namespace zenith {

// Includes what 0.4.0 and earlier kept in other files. A corrupt or unreadable file is logged, and
// gives MakeLostRecord with a pending review of all revisions.
replication::NodeRecord ReadNodeRecord(const Repository& repository);

// Atomic and durable.
Status WriteNodeRecord(const Repository& repository, const replication::NodeRecord& record);

// Moves the content of those other files into the record, and deletes them. If that fails, as on a
// full disk, they stay valid.
replication::NodeRecord MigrateNodeRecord(const Repository& repository);

// Whether no origin has been ready on `repository`. It writes its timestamp as soon as it is.
bool HasNeverRun(const Repository& repository);

// Whether `repository` has a manifest, and is neither a restored copy nor that of a follower.
bool IsDirectoryIntact(const Repository& repository);

}  // namespace zenith
