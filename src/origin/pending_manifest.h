// Keeps an origin without replicas from issuing a number again after an interrupted commit.
#pragma once

#include <string_view>

#include "replica/repository.h"

namespace zenith {

// A web server on the origin's directory can serve a manifest between its rename and the flush of
// the directory, and a power loss may undo that rename. With replicas, an epoch has reserved the
// number. Without, the origin first stores the manifest durably in state/pending-manifest.
Status StorePendingManifest(const Repository& repository, std::string_view manifest_text);
// For a commit that has failed before the rename, and that no later start may finish.
Status RemovePendingManifest(const Repository& repository);

// Commits the pending manifest if an intact directory lacks it, and removes it. If that commit
// fails, as on a full disk, the file becomes state/skipped-manifest, which is never committed.
// Returns the revision of that file, which must not be issued again, or 0.
StatusOr<uint64_t> FinishPendingCommit(Repository& repository);

}  // namespace zenith
