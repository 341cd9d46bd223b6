#pragma once

#include <functional>
#include <map>
#include <span>

#include "catalog/tree_reader.h"
#include "publish/content_streamer.h"

namespace zenith {

// The entries that a tree or an image gets: those at or below some paths, and their ancestors.
class FileSelection {
 public:
  using EntryVisitor = std::function<Status(const std::string& path, const Entry& entry)>;
  // `first_index` counts the files of the earlier batches.
  using BatchVisitor = std::function<Status(uint64_t first_index, std::vector<StreamedFile> files)>;

  // `paths` are sorted, and exist, and none lies below another. `passed_directories` are selected
  // without their entries. `reader` must outlive the object.
  FileSelection(const TreeReader& reader, EntryPtr root, std::vector<TreePath> paths,
                std::vector<TreePath> passed_directories, bool keeps_extended_attributes)
      : reader_(reader),
        root_(std::move(root)),
        paths_(std::move(paths)),
        passed_directories_(std::move(passed_directories)),
        keeps_extended_attributes_(keeps_extended_attributes) {}

  // Finds the names that are hard links to an earlier one. The visits then omit them.
  Status FindHardLinks();
  // The first path of each file, by its further paths.
  const std::map<std::string, std::string>& hard_links() const { return hard_links_; }

  // Visits each directory before its entries. The paths are relative, and the root's is "".
  Status VisitEntries(const EntryVisitor& visitor) const;
  // Visits the regular files in the same order, in batches of bounded size, on up to `thread_count`
  // threads. Stops soon after the first error.
  Status VisitFiles(int thread_count, const BatchVisitor& visit) const;

 private:
  const TreeReader& reader_;
  const EntryPtr root_;
  const std::vector<TreePath> paths_;
  const std::vector<TreePath> passed_directories_;
  const bool keeps_extended_attributes_;
  std::map<std::string, std::string> hard_links_;
};

}  // namespace zenith
