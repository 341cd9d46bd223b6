// Keeps revisions that may be forged from being signed with the next signing key.
#pragma once

#include <cstdint>
#include <string>

#include "replica/repository.h"

namespace zenith {

// An origin stores a revision before any replica can have it. If the replicas are nevertheless
// ahead of a directory that looks intact, then its device was rolled back, a second origin has run,
// or the signing key is stolen. Recovery cannot tell which, and must keep what may be confirmed. So
// it records those revisions in state/unreviewed until the operator accepts them.

// Durably records that the revisions after `own_revision` up to `recovered_revision` need a review.
Status RequireReview(const Repository& repository, uint64_t own_revision,
                     uint64_t recovered_revision);

// Ends the review, unless it covers a revision above `accepted_revision`.
Status AcceptRevisions(const Repository& repository, uint64_t accepted_revision);

// Returns kFailedPrecondition, with instructions for the operator, if a review is pending.
Status CheckNoReviewIsPending(const Repository& repository);

}  // namespace zenith
