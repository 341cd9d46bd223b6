#include "origin/named_content.h"

#include <algorithm>

#include "replica/object_walker.h"

namespace zenith {
namespace {

// Replaces the catalogs that exist only in `draft` by the stored objects that they reach.
StatusOr<std::vector<Reference>> ResolveDraftCatalogs(std::span<const Reference> references,
                                                      const RevisionDraft& draft) {
  std::vector<Reference> stored;
  const auto visit = [&](const Reference& reference) -> StatusOr<std::vector<Reference>> {
    const auto found = draft.new_objects.find(reference.object);
    if (found != draft.new_objects.end()) return ListReferences(reference.kind, found->second);
    stored.push_back(reference);
    return std::vector<Reference>();
  };
  ZENITH_RETURN_IF_ERROR(ObjectWalker(/*max_threads=*/1).Walk(references, visit));
  return stored;
}

}  // namespace

StatusOr<std::vector<Reference>> ListNamedContent(const ObjectLoader& loader,
                                                  const ChangeSet& change_set,
                                                  const RevisionDraft& draft, bool is_dry_run) {
  const TreeReader reader([&](const ObjectRef& object) {
    const auto found = draft.new_objects.find(object);
    return found == draft.new_objects.end() ? loader(object) : found->second;
  });
  const bool edits_tree = std::ranges::any_of(change_set.operations, &Operation::EditsTree);
  std::vector<Reference> references;
  for (const Operation& operation : change_set.operations) {
    if (operation.AddsContent() && !is_dry_run) {
      references.push_back({ObjectKind::kCatalog, operation.root_catalog});
    } else if (operation.type == Operation::Type::kCopy) {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(draft.manifest.root));
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr copy, reader.LookUpPath(root, operation.path));
      if (copy == nullptr) continue;  // A later operation has removed it.
      std::ranges::copy(ListReferences(*Listing::FromEntries({*copy})), back_inserter(references));
    } else if (operation.type == Operation::Type::kSetTag && (operation.revision || !edits_tree)) {
      ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                              RevisionIndex::Open(reader, draft.manifest.revision_index));
      ZENITH_ASSIGN_OR_RETURN(
          const auto record,
          index.FindRevision(operation.revision.value_or(draft.record.revision)));
      if (record) references.push_back({ObjectKind::kCatalog, record->root});
    }
  }
  return ResolveDraftCatalogs(references, draft);
}

}  // namespace zenith
