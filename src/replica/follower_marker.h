// The file state/follower, which says that a directory has its revisions from other nodes.
#pragma once

#include "replica/repository.h"

namespace zenith {

// Such a directory may lack revisions that an origin has issued, like a restored backup. A replica
// stores the marker, and so does an origin that starts without a manifest. An origin removes it
// once it knows its next revision number.
Status StoreFollowerMarker(const Repository& repository);
Status RemoveFollowerMarker(const Repository& repository);

// Also true if the file cannot be examined.
bool HasFollowerMarker(const Repository& repository);

}  // namespace zenith
