#pragma once

#include <span>

#include "publish/start_packs/fragment.h"

namespace zenith {

// Sets the `hash` and the `copies` of each of `fragments`. A copy that the published file at the
// same path or the file's predecessor uses comes first.
Status FindFragmentCopies(const DraftStore& draft, int thread_count, std::span<Fragment> fragments);

// Removes the copies and matches in packs that the origin has lost, and leases the other packs.
// Publishing again thus repairs a start pack.
Status RemoveLostExtents(OriginClient& origin, std::span<Fragment> fragments);

}  // namespace zenith
