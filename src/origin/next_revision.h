// Keeps a restored origin that had no replicas from issuing a revision number twice. No node can
// tell it which numbers it issued after the backup, and any rule that reads only the directory
// gives a second restore the same numbers. So the operator names the next one.
#pragma once

#include "origin/origin_server.h"
#include "replica/repository.h"

namespace zenith {

// Durably reserves the numbers below `revision` in options.directory, which then no longer counts
// as restored. This is no part of starting the origin, because an option that stayed in a service's
// configuration would give a later restore the same number.
Status StoreNextRevision(FileSystem& file_system, const OriginOptions& options, uint64_t revision);

}  // namespace zenith
