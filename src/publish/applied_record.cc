#include "publish/applied_record.h"

#include "format/key_list.h"

namespace zenith {

StatusOr<std::optional<RevisionRecord>> FindAppliedRecord(OriginClient& origin,
                                                          const Manifest& head) {
  const ObjectLoader loader = std::bind_front(&OriginClient::GetObject, &origin);
  const TreeReader reader(loader);
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader, head.revision_index));
  ZENITH_ASSIGN_OR_RETURN(auto records, index.ListRevisions(kRememberedPublishIdCount));
  std::erase_if(records, [&](const RevisionRecord& record) {
    return record.publish_id != origin.publish_id();
  });
  if (records.empty()) return std::nullopt;
  ZENITH_ASSIGN_OR_RETURN(const std::set<std::string> names,
                          ListPublisherNames(loader, head.key_list, origin.GetSigner()));
  for (const RevisionRecord& record : records) {
    if (names.contains(record.publisher)) return record;
  }
  return std::nullopt;
}

}  // namespace zenith
