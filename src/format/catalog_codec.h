// The stored form of catalogs and extent pages. The decoders accept any bytes, and check every
// rule that one object can show: names, order, limits, and that extents fit their blocks and files.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/entry.h"

namespace zenith {

// The name of the only entry of a root catalog.
inline constexpr std::string_view kRootEntryName = "root";

// Encodes the non-empty `listing` with every listing inlined below it, in the lowest version that
// can hold them.
std::string EncodeCatalog(const Listing& listing);
// Returns the top listing, which is not empty.
StatusOr<ListingPtr> DecodeCatalog(std::string_view bytes);

// Returns the version in the header of a catalog that DecodeCatalog accepts.
uint64_t GetCatalogVersion(std::string_view bytes);

// A root catalog holds one entry of any type, named kRootEntryName; that of a revision is a
// directory. Returns that entry, or kDataLoss if `top_listing` is not that of a root catalog.
StatusOr<EntryPtr> GetRootEntry(const ListingPtr& top_listing);

std::string EncodeExtentPage(std::span<const Extent> extents);
StatusOr<std::vector<Extent>> DecodeExtentPage(std::string_view bytes);

// Tells the two kinds of object apart by their first bytes, without validating them.
bool IsExtentPage(std::string_view bytes);

// Returns the sum of the lengths.
uint64_t GetTotalLength(std::span<const Extent> extents);

}  // namespace zenith
