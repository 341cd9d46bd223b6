// The last step of every command that changes the tree.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/revision_index.h"
#include "publish/review/draft_store.h"
#include "publish/review/loss_guard.h"

namespace zenith {

struct ReviewOptions {
  LossGuardOptions guard;
  // The revision, as a number or tag, since which other changes conflict. By default, the one that
  // was current when the command began.
  std::optional<std::string> base_revision;
  std::optional<RevisionRecord> base_record;  // Of that revision, once it is resolved.
  std::string message;                        // For the revision log; may be empty.
};

// Fails as the origin would, if one of `tags` exists and is to name a new revision.
Status CheckTagsAreNew(const DraftStore& draft, const std::vector<std::string>& tags);

// Resolves the base revision in `options`, and makes the checks of ReviewAndCommit and of the
// origin that need no content. `operations` may lack their root catalogs.
Status ReviewBeforeUpload(const DraftStore& draft, const std::vector<Operation>& operations,
                          ReviewOptions& options);

// Computes the tree that `operations` give, refuses it if DescribeLoss or FindBrokenLink does, and
// commits with the errors of OriginClient::Commit. `draft` must hold the new catalogs. Fills
// `summary` unless it is null. Returns kAlreadyExists if the publish id was applied earlier with
// other content, and kUnknown if that cannot be decided.
StatusOr<CommitReply> ReviewAndCommit(const DraftStore& draft, std::vector<Operation> operations,
                                      std::span<const UploadObject> last_objects,
                                      const ReviewOptions& options, ChangeSummary* summary);

}  // namespace zenith
