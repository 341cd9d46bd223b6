#include "catalog/tree_builder.h"

#include "format/path.h"

namespace zenith {

Status TreeBuilder::BeginDirectory(Entry directory) {
  if (open_directories_.size() >= kMaxPathDepth) {
    return InvalidArgumentError("directory {} is deeper than {} levels", Quote(directory.name),
                                kMaxPathDepth);
  }
  open_directories_.push_back({std::move(directory), ListingBuilder(writer_)});
  return OkStatus();
}

Status TreeBuilder::EndDirectory() {
  ZENITH_CHECK(!open_directories_.empty());
  Entry directory = std::move(open_directories_.back().entry);
  ZENITH_ASSIGN_OR_RETURN(directory.listing, open_directories_.back().children.Finish());
  open_directories_.pop_back();
  directory.type = EntryType::kDirectory;
  directory.size = 0;
  return AddEntry(std::move(directory));
}

Status TreeBuilder::AddEntry(Entry entry) {
  if (!open_directories_.empty())
    return open_directories_.back().children.AddEntry(std::move(entry));
  ZENITH_CHECK(!root_.has_value());
  root_ = std::move(entry);
  return OkStatus();
}

StatusOr<ObjectRef> TreeBuilder::Finish() {
  ZENITH_CHECK(root_.has_value() && open_directories_.empty());
  return WriteRootCatalog(writer_, *std::move(root_));
}

}  // namespace zenith
