// An origin before 0.3.0 writes its manifests without the purge list, but keeps that list in the
// revision index. This puts it back after an upgrade.
#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "catalog/tree_reader.h"
#include "replica/repository.h"

namespace zenith {

// Returns the purge list that `manifest` lacks although its revision index has it, if any.
StatusOr<std::optional<ObjectRef>> FindDroppedPurgeList(const TreeReader& reader,
                                                        const Manifest& manifest);

// Sets the dropped purge list of `manifest`, if any, without the packs that were published again
// meanwhile. `loader` must be able to load what `writer` has received.
Status RestorePurgeList(const ObjectLoader& loader, const ObjectWriter& writer, Manifest& manifest);

// Waits for `check_ready`, and then calls `commit` until the head lacks no purge list.
void CommitDroppedPurgeList(Repository& repository, const std::function<Status()>& check_ready,
                            const std::function<Status()>& commit,
                            const std::stop_token& stop_token);

}  // namespace zenith
