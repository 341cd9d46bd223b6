#include "transaction/published_links.h"

namespace zenith {

StatusOr<std::string> PublishedLinks::ReadTarget(const TreePath& path) {
  if (browser_ == nullptr) {
    ZENITH_ASSIGN_OR_RETURN(
        browser_, RepositoryBrowser::Open(mount_.options.fetch, mount_.options.trusted_root));
  }
  ZENITH_ASSIGN_OR_RETURN(EntryPtr root, browser_->LoadRevisionRoot(revision_));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr link,
                          browser_->reader().LookUpPath(std::move(root), path));
  if (link != nullptr && link->is_symlink()) return link->symlink_target;
  return DataLossError("revision {} has no symlink {}", revision_, Quote(FormatTreePath(path)));
}

}  // namespace zenith
