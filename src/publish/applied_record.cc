#include "publish/applied_record.h"

#include "format/key_list.h"

namespace zenith {

StatusOr<std::optional<RevisionRecord>> FindAppliedRecord(OriginClient& origin,
                                                          const Manifest& head) {
  const ObjectLoader loader = std::bind_front(&OriginClient::GetObject, &origin);
  const TreeReader reader(loader);
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader, head.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const auto records, index.ListRevisions());
  for (const RevisionRecord& record : records) {
    if (record.publish_id != origin.publish_id()) continue;
    ZENITH_ASSIGN_OR_RETURN(const bool is_own,
                            HadPublisherName(loader, head.key_list, origin.GetSigner(),
                                             record.publisher, record.key_list_number));
    if (is_own) return record;
  }
  return std::nullopt;
}

StatusOr<std::optional<AppliedOperations>> FindAppliedOperations(OriginClient& origin) {
  const Manifest& head = origin.base_manifest();
  ZENITH_ASSIGN_OR_RETURN(const auto record, FindAppliedRecord(origin, head));
  if (!record) return std::nullopt;
  const TreeReader reader(std::bind_front(&OriginClient::GetObject, &origin));
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, head.revision_index));
  ZENITH_ASSIGN_OR_RETURN(OperationLog log, index.LoadOperations(*record));
  return AppliedOperations{*record, std::move(log.operations)};
}

std::vector<TreePath> AppliedOperations::ListRemovedPaths() const {
  std::vector<TreePath> paths;
  for (const RecordedOperation& operation : operations) {
    if (operation.type == Operation::Type::kRemove) paths.push_back(operation.path);
  }
  return paths;
}

Status CheckTagIsUnchanged(OriginClient& origin, const std::string& tag, uint64_t revision) {
  const Manifest& head = origin.base_manifest();
  if (head.revision <= revision) return OkStatus();
  const TreeReader reader(std::bind_front(&OriginClient::GetObject, &origin));
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, head.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const TagHistory history, index.GetTagHistory(tag));
  if (history.changed_by <= revision) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(history.changed_by));
  if (record && record->publish_id == origin.publish_id()) return OkStatus();
  return AbortedError("conflict: tag {} was changed by revision {}, after this command began",
                      Quote(tag), history.changed_by);
}

}  // namespace zenith
