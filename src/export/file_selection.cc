#include "export/file_selection.h"

#include <algorithm>
#include <set>

#include "base/first_error.h"
#include "base/thread_pool.h"

namespace zenith {
namespace {

constexpr size_t kMaxBatchFileCount = 2048;
constexpr uint64_t kMaxBatchBytes = 128 * kMiB;

Status VisitSubtree(const TreeReader& reader, const std::string& path, const Entry& entry,
                    const FileSelection::EntryVisitor& visit) {
  ZENITH_RETURN_IF_ERROR(visit(path, entry));
  if (!entry.is_directory()) return OkStatus();
  Status status;
  ZENITH_RETURN_IF_ERROR(reader.ListDirectory(entry, 0, [&](const Entry& child) {
    status =
        VisitSubtree(reader, path.empty() ? child.name : path + "/" + child.name, child, visit);
    return status.ok();
  }));
  return status;
}

}  // namespace

Status FileSelection::FindHardLinks() {
  // By anchor directory and link ID. One of those names may have been changed alone.
  std::map<std::pair<std::string, uint64_t>, std::vector<StreamedFile>> files;
  return VisitEntries([&](const std::string& path, const Entry& entry) {
    const std::optional<HardLink>& link = entry.GetMetadata().hard_link;
    if (!link) return OkStatus();
    std::string anchor = path;
    for (uint64_t level = 0; level <= link->anchor_distance && !anchor.empty(); ++level)
      anchor.resize(anchor.find('/') == std::string::npos ? 0 : anchor.rfind('/'));
    Entry file = entry;
    file.SetHardLink(std::nullopt);
    std::vector<StreamedFile>& candidates = files[{anchor, link->id}];
    const auto first = std::ranges::find_if(candidates, [&](const StreamedFile& candidate) {
      return HaveSameAttributesAndContent(candidate.entry, file);
    });
    if (first != candidates.end()) {
      hard_links_.emplace(path, first->path);
    } else {
      candidates.push_back({path, std::move(file)});
    }
    return OkStatus();
  });
}

Status FileSelection::VisitEntries(const EntryVisitor& visitor) const {
  const EntryVisitor visit = [&](const std::string& path, const Entry& entry) {
    if (hard_links_.contains(path)) return OkStatus();
    if (keeps_extended_attributes_ || entry.metadata == nullptr) return visitor(path, entry);
    Entry copy = entry;
    copy.SetAttributes({});
    return visitor(path, copy);
  };
  std::set<std::string> ancestors;
  const auto visit_path = [&](const TreePath& path, bool has_subtree) -> Status {
    for (size_t depth = 0; depth <= path.size(); ++depth) {
      const auto prefix = std::span(path).first(depth);
      const std::string text = FormatTreePath(prefix).substr(1);
      if (!ancestors.insert(text).second) continue;
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, reader_.LookUpPath(root_, prefix));
      ZENITH_RETURN_IF_ERROR(depth == path.size() && has_subtree
                                 ? VisitSubtree(reader_, text, *entry, visit)
                                 : visit(text, *entry));
    }
    return OkStatus();
  };
  for (const TreePath& path : paths_) ZENITH_RETURN_IF_ERROR(visit_path(path, true));
  for (const TreePath& directory : passed_directories_) {
    const auto contains = [&](const TreePath& path) { return HasPathPrefix(directory, path); };
    if (std::ranges::none_of(paths_, contains))
      ZENITH_RETURN_IF_ERROR(visit_path(directory, false));
  }
  return OkStatus();
}

Status FileSelection::VisitFiles(int thread_count, const BatchVisitor& visit) const {
  FirstError error;
  ThreadPool pool("export", thread_count, /*max_queued_tasks=*/thread_count);
  std::vector<StreamedFile> batch;
  uint64_t batch_bytes = 0;
  uint64_t file_count = 0;
  const auto submit_batch = [&] {
    const uint64_t first_index = file_count - batch.size();
    pool.Submit([&, first_index, files = std::exchange(batch, {})]() mutable {
      if (error.GetStatus().ok()) error.Update(visit(first_index, std::move(files)));
    });
    batch_bytes = 0;
    return error.GetStatus();
  };
  error.Update(VisitEntries([&](const std::string& path, const Entry& entry) {
    if (!entry.is_file()) return OkStatus();
    batch.push_back({path, entry});
    ++file_count;
    batch_bytes += entry.size;
    const bool is_full = batch.size() == kMaxBatchFileCount || batch_bytes >= kMaxBatchBytes;
    return is_full ? submit_batch() : OkStatus();
  }));
  submit_batch().IgnoreError();
  pool.WaitUntilIdle();
  return error.GetStatus();
}

}  // namespace zenith
