// Keeps a restored origin without replicas from issuing a revision number twice. No node can tell
// it which numbers it issued after the backup, and any rule that reads only the directory gives a
// second restore the same numbers. So the operator names the next one.
#pragma once

#include "origin/replication.h"

namespace zenith {

// Durably reserves the numbers below options.next_revision, after which `repository` no longer
// counts as restored. Ignores a value that is not above every number that `repository` knows.
Status ApplyNextRevision(Repository& repository, const ReplicationOptions& options);

// Returns kFailedPrecondition, with instructions for the operator, if options.next_revision is
// needed and has not been applied.
Status CheckNextRevisionIsKnown(Repository& repository, const ReplicationOptions& options);

}  // namespace zenith
