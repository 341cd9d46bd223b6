#pragma once

#include <set>
#include <span>

#include "publish/start_packs/fragment.h"

namespace zenith {

// Bytes of content that the origin has, and that may be stored again.
struct RewriteBudget {
  double general_bytes = 0;
  double reserve_bytes = 0;  // Only for a layout that is far from the best one.
};

// Sets the `extent` of each of `fragments` that keeps one of its copies. Their hashes must differ.
//
// Workers and proxies may have the blocks of those copies cached, so all of them are kept unless
// the traces would fetch markedly fewer bytes or packs from a new layout. Then the blocks and packs
// of which they read least are left, as far as `budget` allows. Leaving a block also removes the
// `matches` in it. The unread bytes that matches add to a cold start have a bound that needs no
// budget.
//
// With `may_copy_blocks`, packs that are far from a new layout, like those of a first release, are
// left by copying their kept blocks, which workers then still find in their caches. Returns those.
std::set<BlockRef> SelectKeptCopies(std::span<Fragment* const> fragments, uint64_t pack_bytes,
                                    RewriteBudget budget, bool may_copy_blocks);

}  // namespace zenith
