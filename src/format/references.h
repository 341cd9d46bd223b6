// The one definition of what a manifest reaches. Replica sync, garbage collection and checks use
// it.
#pragma once

#include <string_view>
#include <vector>

#include "format/entry.h"
#include "format/manifest.h"

namespace zenith {

// The revision index is made of catalogs, so it needs no kind of its own.
enum class ObjectKind : uint8_t { kPack, kCatalog, kExtentPage, kKeyList };

struct Reference {
  ObjectKind kind = ObjectKind::kPack;
  ObjectRef object;

  friend bool operator==(const Reference&, const Reference&) = default;
};

// Each function returns the distinct objects referred to directly, in order of first use.
std::vector<Reference> ListReferences(const Manifest& manifest);
// Unless `extents` is null, these two append each extent with a block to it.
std::vector<Reference> ListReferences(const Listing& listing,
                                      std::vector<Extent>* extents = nullptr);
// Decodes the already verified `bytes`. A pack refers to nothing.
StatusOr<std::vector<Reference>> ListReferences(ObjectKind kind, std::string_view bytes,
                                                std::vector<Extent>* extents = nullptr);

}  // namespace zenith
