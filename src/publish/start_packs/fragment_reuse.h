#pragma once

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
// of which they read least are left, as far as `budget` allows. That also removes the `matches` in
// them. The unread bytes that matches add to a cold start have a bound that needs no budget.
void SelectKeptCopies(std::span<Fragment* const> fragments, uint64_t pack_bytes,
                      RewriteBudget budget);

}  // namespace zenith
