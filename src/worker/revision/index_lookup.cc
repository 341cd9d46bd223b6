#include "worker/revision/index_lookup.h"

#include "base/text.h"
#include "catalog/revision_index.h"

namespace zenith {

StatusOr<Revision> LookUpRevision(const TreeReader& reader, const Manifest& manifest,
                                  uint64_t number) {
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(number));
  if (!record) return NotFoundError("revision {} is not retained", number);
  return Revision{record->revision, record->root, record->publish_unix_seconds};
}

StatusOr<Revision> LookUpTag(const TreeReader& reader, const Manifest& manifest,
                             std::string_view name) {
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const std::optional<uint64_t> number, index.FindTag(name));
  if (!number) return NotFoundError("no tag {}", Quote(name));
  return LookUpRevision(reader, manifest, *number);
}

StatusOr<TagHistory> LookUpTagHistory(const TreeReader& reader, const Manifest& manifest,
                                      const std::string& name) {
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader, manifest.revision_index));
  return index.GetTagHistory(name);
}

}  // namespace zenith
