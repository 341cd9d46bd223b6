#include "transaction/published_entries.h"

namespace zenith {

StatusOr<EntryPtr> PublishedEntries::LoadEntry(const TreePath& path) {
  if (browser_ == nullptr) {
    ZENITH_ASSIGN_OR_RETURN(
        browser_, RepositoryBrowser::Open(mount_.options.fetch, mount_.options.trusted_root));
  }
  ZENITH_ASSIGN_OR_RETURN(EntryPtr root, browser_->LoadRevisionRoot(revision_));
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, browser_->reader().LookUpPath(std::move(root), path));
  if (entry != nullptr) return entry;
  return DataLossError("revision {} has no entry {}", revision_, Quote(FormatTreePath(path)));
}

}  // namespace zenith
