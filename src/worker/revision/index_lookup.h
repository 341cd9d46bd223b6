// Lookups in the revision index of a manifest. An absent revision or tag is kNotFound.
#pragma once

#include "catalog/revision_index.h"
#include "catalog/tree_reader.h"
#include "format/manifest.h"
#include "worker/revision/revision.h"

namespace zenith {

inline Revision MakeRevision(const Manifest& manifest) {
  return {manifest.revision, manifest.root, manifest.publish_unix_seconds};
}

StatusOr<Revision> LookUpRevision(const TreeReader& reader, const Manifest& manifest,
                                  uint64_t number);
StatusOr<Revision> LookUpTag(const TreeReader& reader, const Manifest& manifest,
                             std::string_view name);
StatusOr<TagHistory> LookUpTagHistory(const TreeReader& reader, const Manifest& manifest,
                                      const std::string& name);

// False if the index could not be loaded.
inline bool IsConclusive(const Status& status) { return status.ok() || absl::IsNotFound(status); }

}  // namespace zenith
