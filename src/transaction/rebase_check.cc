#include "transaction/rebase_check.h"

#include <sys/stat.h>

#include "publish/path_sample.h"
#include "transaction/work_log.h"
#include "worker/vfs/attributes.h"

namespace zenith {

Status CheckRebase(const WorkDirectory& work, const TreeReader& reader, const EntryPtr& new_root) {
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<WorkLog> log, WorkLog::Open(work.path()));
  PathSample lost_paths;
  for (const auto& [id, directory] : log->nodes()) {
    for (const auto& [name, child] : directory.children) {
      if (child == nullptr || child->base_parent == nullptr || child->has_own_content) continue;
      if (child->base_parent == &directory && child->base_name == name) continue;
      const TreePath path = GetBasePath(*child);
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, reader.LookUpPath(new_root, path));
      if (entry == nullptr || GetFileType(*entry) != (child->mode & S_IFMT)) {
        lost_paths.AddPath(FormatTreePath(path));
      }
    }
  }
  if (lost_paths.GetCount() == 0) return OkStatus();
  return FailedPreconditionError(
      "--rebase would lose {}, which the transaction renamed or linked and another publish has "
      "removed; the work is kept: resume it without --rebase, and remove them or replace them with "
      "copies (cp -a)",
      lost_paths.FormatPaths());
}

}  // namespace zenith
