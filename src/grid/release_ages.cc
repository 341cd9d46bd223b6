#include "grid/release_ages.h"

#include <algorithm>

#include "base/thread_pool.h"
#include "catalog/revision_index.h"

namespace zenith {
namespace {

StatusOr<bool> HasDirectory(const TreeReader& reader, const std::optional<ObjectRef>& root_catalog,
                            const TreePath& path) {
  if (!root_catalog) return false;
  ZENITH_ASSIGN_OR_RETURN(EntryPtr root, reader.LoadRoot(*root_catalog));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, reader.LookUpPath(std::move(root), path));
  return IsDirectory(entry.get());
}

StatusOr<ReleaseAge> FindReleaseAge(const TreeReader& reader, const PeriodBoundary& boundary,
                                    const FoundRelease& release) {
  ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseTreePath("/" + release.path));
  ZENITH_ASSIGN_OR_RETURN(const bool exists_before,
                          HasDirectory(reader, boundary.root_before, path));
  if (!boundary.has_gap) return exists_before ? ReleaseAge::kOld : ReleaseAge::kNew;
  ZENITH_ASSIGN_OR_RETURN(const bool exists_after, HasDirectory(reader, boundary.root_after, path));
  if (!exists_after) return ReleaseAge::kNew;
  return exists_before ? ReleaseAge::kOld : ReleaseAge::kUnknown;
}

}  // namespace

StatusOr<PeriodBoundary> FindPeriodBoundary(const TreeReader& reader, const Manifest& manifest,
                                            int64_t begin_unix_seconds) {
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<RevisionRecord> records, index.ListRevisions());
  // If the origin's clock has stepped, one time within the period suffices for all later revisions.
  const auto after = std::ranges::find_if(records, [&](const RevisionRecord& record) {
    return record.revision > 0 && record.publish_unix_seconds >= begin_unix_seconds;
  });
  PeriodBoundary boundary;
  uint64_t revision_before = 0;
  if (after != records.begin()) {
    boundary.root_before = std::prev(after)->root;
    revision_before = std::prev(after)->revision;
  }
  if (after == records.end()) return boundary;
  boundary.root_after = after->root;
  boundary.after_unix_seconds = after->publish_unix_seconds;
  boundary.has_gap = after->revision > revision_before + 1;
  return boundary;
}

StatusOr<std::vector<ReleaseAge>> FindReleaseAges(const TreeReader& reader,
                                                  const PeriodBoundary& boundary,
                                                  std::span<const FoundRelease> releases,
                                                  int thread_count) {
  std::vector<ReleaseAge> ages(releases.size());
  ZENITH_RETURN_IF_ERROR(RunInParallel(releases.size(), thread_count, [&](size_t index) -> Status {
    ZENITH_ASSIGN_OR_RETURN(ages[index], FindReleaseAge(reader, boundary, releases[index]));
    return OkStatus();
  }));
  return ages;
}

}  // namespace zenith
