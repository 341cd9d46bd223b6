#include "transaction/purged_copies.h"

#include <sys/stat.h>

#include <map>
#include <set>

#include "base/logging.h"
#include "catalog/revision_index.h"
#include "catalog/tree_diff.h"
#include "publish/path_sample.h"
#include "transaction/transaction_target.h"

namespace zenith {
namespace {

using HashesBySize = std::map<uint64_t, std::set<Hash>>;

// The index keeps the catalogs that a purge has replaced as long as their revision.
StatusOr<HashesBySize> ListPurgedContent(const DraftStore& store, const TransactionBase& base) {
  const TreeReader& reader = store.reader();
  ZENITH_ASSIGN_OR_RETURN(
      const auto index, RevisionIndex::Open(reader, store.origin().base_manifest().revision_index));
  ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, index.GetRevision(base.revision));
  ZENITH_ASSIGN_OR_RETURN(const Hash old_hash, Hash::FromHex(base.root_hash));
  HashesBySize content;
  if (record.root.hash == old_hash) return content;
  ZENITH_ASSIGN_OR_RETURN(const ObjectRef old_catalog, index.GetReplacedObject(old_hash));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_root, reader.LoadRoot(old_catalog));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(record.root));
  const auto visit = [&](const TreePath& /*path*/, const Entry* before, const Entry* after) {
    if (after == nullptr && before->is_file()) content[before->size].insert(before->content_hash);
    return true;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, old_root.get(), root.get(), visit));
  return content;
}

StatusOr<bool> HasContentAmong(const std::string& path, const HashesBySize& content) {
  ZENITH_ASSIGN_OR_RETURN(const FileInfo info, GetRealFileSystem().GetFileInfo(path));
  const auto hashes = content.find(info.size);
  if (hashes == content.end()) return false;
  ZENITH_ASSIGN_OR_RETURN(const auto file, GetRealFileSystem().OpenFile(path, OpenMode::kRead));
  Hasher hasher;
  std::string buffer(std::min(info.size, kMiB), '\0');
  for (uint64_t offset = 0; offset < info.size; offset += buffer.size()) {
    ZENITH_ASSIGN_OR_RETURN(const size_t size, file->ReadAt(offset, buffer));
    hasher.Update(std::string_view(buffer).substr(0, size));
  }
  return hashes->second.contains(hasher.Finish());
}

// Removes the file `name` from `directory`. If another publish has written that path between
// `old_root` and `new_root`, the work no longer changes the name, so that the rebase keeps it.
Status RemoveCopy(const TreeReader& reader, const EntryPtr& old_root, const EntryPtr& new_root,
                  WorkNode& directory, const std::string& name) {
  LinkChild(directory, name, nullptr);
  WorkNode* base_child = directory.FindBaseChild(name);
  if (base_child == nullptr || S_ISDIR(base_child->mode)) return OkStatus();
  const TreePath path = GetBasePath(*base_child);
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_entry, reader.LookUpPath(old_root, path));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, reader.LookUpPath(new_root, path));
  if (entry == nullptr ||
      (old_entry != nullptr && HaveSameAttributesAndContent(*old_entry, *entry))) {
    return OkStatus();
  }
  directory.children.erase(name);
  directory.displaced_children.erase(name);
  // A node with a base_parent returns to its base_name when the log is replayed.
  if (base_child->has_own_content || base_child->link_count == 0) base_child->base_parent = nullptr;
  return OkStatus();
}

}  // namespace

Status RemovePurgedCopies(const DraftStore& store, const TransactionBase& base,
                          const EntryPtr& new_root, WorkLog& log) {
  if (store.origin().base_manifest().purge_revision <= base.revision) return OkStatus();
  const StatusOr<HashesBySize> content = ListPurgedContent(store, base);
  if (absl::IsFailedPrecondition(content.status())) {
    LogWarning("the work is older than a purge, and may hold a copy of the purged content: {}",
               content.status());
    return OkStatus();
  }
  ZENITH_RETURN_IF_ERROR(content.status());
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_root, FindRevisionRoot(store, base.revision));
  PathSample removed_paths;
  for (std::vector<std::pair<WorkNode*, std::string>> pending = {{&log.root(), ""}};
       !pending.empty();) {
    const auto [directory, directory_path] = std::move(pending.back());
    pending.pop_back();
    for (const auto& [name, child] : std::map(directory->children)) {
      if (child == nullptr) continue;
      std::string path = fmt::format("{}/{}", directory_path, name);
      if (!child->has_own_content) {
        pending.emplace_back(child, std::move(path));
        continue;
      }
      ZENITH_ASSIGN_OR_RETURN(const bool is_copy,
                              HasContentAmong(log.GetContentPath(*child), *content));
      if (!is_copy) continue;
      removed_paths.AddPath(std::move(path));
      ZENITH_RETURN_IF_ERROR(RemoveCopy(store.reader(), old_root, new_root, *directory, name));
    }
  }
  if (removed_paths.GetCount() > 0) {
    LogWarning("the rebase removes {}, whose content was purged", removed_paths.FormatPaths());
  }
  return OkStatus();
}

}  // namespace zenith
