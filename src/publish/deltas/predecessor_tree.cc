#include "publish/deltas/predecessor_tree.h"

#include <algorithm>

#include "publish/tuning.h"
#include "trace/name_matcher.h"
#include "trace/path_lookup.h"

namespace zenith {
namespace {

bool IsEarlierVersion(const std::string& left, const std::string& right) {
  return IsLaterVersion(right, left);
}

void VisitChildren(const TreeReader& reader, const Entry* directory,
                   const std::function<void(const Entry&)>& visit) {
  if (!IsDirectory(directory) ||
      directory->listing->name_count() > publish_tuning::kMaxSiblingCount) {
    return;
  }
  const auto visit_child = [&](const Entry& child) {
    visit(child);
    return true;
  };
  reader.ListDirectory(*directory, 0, visit_child).IgnoreError();
}

EntryPtr FindNewestSubdirectory(const TreeReader& reader, const Entry* directory) {
  std::optional<Entry> newest;
  VisitChildren(reader, directory, [&](const Entry& child) {
    if (child.is_directory() && (!newest || child.mtime >= newest->mtime)) newest = child;
  });
  return newest ? std::make_shared<Entry>(*std::move(newest)) : nullptr;
}

// Returns the counterpart of the entry of `type` that is published at `path`: the current one, that
// of another version such as app/v1/x86_64 for app/v2/x86_64, or that of the newest sibling.
EntryPtr FindTopPredecessor(const TreeReader& reader, const EntryPtr& root, const TreePath& path,
                            EntryType type) {
  const auto get_type = [&](size_t index) {
    return index + 1 == path.size() ? type : EntryType::kDirectory;
  };
  const auto find_descendant = [&](EntryPtr entry, size_t first_index) {
    for (size_t index = first_index; index < path.size(); ++index) {
      entry = PredecessorDirectory(reader, [&] {
                return entry;
              }).FindChild(path[index], get_type(index));
    }
    return entry;
  };
  std::vector<EntryPtr> ancestors = {root};
  for (const std::string& name : path) {
    EntryPtr child = reader.LookUp(*ancestors.back(), name).value_or(nullptr);
    if (child == nullptr) break;
    ancestors.push_back(std::move(child));
  }
  if (ancestors.size() > path.size()) return ancestors.back();
  for (size_t index = ancestors.size(); index-- > 0;) {
    PredecessorDirectory directory(reader, [&] { return ancestors[index]; });
    const EntryPtr version = directory.FindOtherVersion(path[index], get_type(index));
    if (EntryPtr entry = find_descendant(version, index + 1)) return entry;
  }
  return find_descendant(FindNewestSubdirectory(reader, ancestors.back().get()), ancestors.size());
}

}  // namespace

const Entry* PredecessorDirectory::GetEntry() {
  std::call_once(resolution_, [this] { entry_ = resolve_entry_(); });
  return entry_.get();
}

EntryPtr PredecessorDirectory::FindChild(const std::string& name, EntryType type) {
  if (GetEntry() == nullptr) return nullptr;
  EntryPtr child = reader_.LookUp(*entry_, name).value_or(nullptr);
  return child != nullptr && child->type == type ? child : FindOtherVersion(name, type);
}

EntryPtr PredecessorDirectory::FindOtherVersion(const std::string& name, EntryType type) {
  const std::string masked_name = MaskVersions(name);
  if (masked_name == name) return nullptr;
  std::call_once(listing_, [this] {
    VisitChildren(reader_, GetEntry(), [this](const Entry& child) {
      std::string mask = MaskVersions(child.name);
      if (mask != child.name) versioned_names_[{child.type, std::move(mask)}].push_back(child.name);
    });
    for (auto& [key, names] : versioned_names_) std::ranges::sort(names, IsEarlierVersion);
  });
  const auto found = versioned_names_.find({type, masked_name});
  if (found == versioned_names_.end()) return nullptr;
  const std::vector<std::string>& names = found->second;
  const auto [first_equal, first_later] =
      std::equal_range(names.begin(), names.end(), name, IsEarlierVersion);
  const auto selected = first_equal == names.begin() ? first_later : std::prev(first_equal);
  return selected == names.end() ? nullptr : reader_.LookUp(*entry_, *selected).value_or(nullptr);
}

PredecessorWalker::PredecessorWalker(const TreeReader& reader, EntryPtr root, const TreePath& path,
                                     std::map<std::string, std::string> known_predecessors)
    : reader_(reader),
      root_(std::move(root)),
      path_(path),
      known_predecessors_(std::move(known_predecessors)),
      tracker_(path) {}

PredecessorDirectory::Resolver PredecessorWalker::MatchItem(const SourceItem& item) {
  const std::string& path = tracker_.TrackItem(item);
  if (item.ends_directory) directories_.pop_back();
  if (item.ends_directory || (!item.OpensDirectory() && item.content == nullptr)) return nullptr;
  const auto known = item.OpensDirectory() ? known_predecessors_.find(path)  //
                                           : known_predecessors_.end();
  PredecessorDirectory::Resolver resolve_entry;
  if (known != known_predecessors_.end()) {
    resolve_entry = [&reader = reader_, root = root_, path = known->second] {
      return PathLookup(reader, root).FindEntry(path).value_or(nullptr);
    };
  } else if (directories_.empty()) {
    resolve_entry =
        std::bind_front(FindTopPredecessor, std::cref(reader_), root_, path_, item.entry.type);
  } else {
    resolve_entry = std::bind_front(&PredecessorDirectory::FindChild, directories_.back(),
                                    item.entry.name, item.entry.type);
  }
  if (!item.OpensDirectory()) return resolve_entry;
  directories_.push_back(std::make_shared<PredecessorDirectory>(reader_, std::move(resolve_entry)));
  return nullptr;
}

}  // namespace zenith
