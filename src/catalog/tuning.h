// The constants that trade the size of catalogs against their number. A weight estimates stored
// bytes. journal/catalog-format.md explains the values.
#pragma once

#include "base/text.h"

namespace zenith::catalog_tuning {

// A weight estimates stored bytes. journal/catalog-format.md explains the values.
inline constexpr uint64_t kMinCatalogWeight = 32 * kKiB;  // A lighter directory stays inline.
// A directory is split into shards at boundaries that its names determine, or at the maximum
// weight.
inline constexpr uint64_t kMeanBoundarySpacing = 24 * kKiB;
inline constexpr uint64_t kMaxCatalogWeight = 96 * kKiB;
// The weights of an entry without its name, of a reference to an object or a block, and of an
// extent.
inline constexpr uint64_t kEntryWeight = 40;
inline constexpr uint64_t kReferenceWeight = 44;
inline constexpr uint64_t kExtentWeight = 6;
inline constexpr uint64_t kLinkWeight = 12;  // Of a HardLink.

// Longer lists move to catalogs of their own, which cost a reader one more round trip.
inline constexpr size_t kMaxInlineShards = 64;
inline constexpr size_t kMaxInlineExtents = 64;
inline constexpr size_t kExtentsPerPage = 2048;

// The shards that a listing loads ahead, each on a thread.
inline constexpr int kShardPrefetchCount = 16;

}  // namespace zenith::catalog_tuning
