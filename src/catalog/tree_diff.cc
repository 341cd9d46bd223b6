#include "catalog/tree_diff.h"

#include "catalog/listing_cursor.h"

namespace zenith {
namespace {

ListingPtr GetListing(const Entry* entry) { return entry == nullptr ? nullptr : entry->listing; }

// Yields the differing children of two directories.
class ListingDiff {
 public:
  struct Difference {
    const Entry* old_entry = nullptr;
    const Entry* new_entry = nullptr;

    bool IsEnd() const { return old_entry == nullptr && new_entry == nullptr; }
  };

  ListingDiff(const TreeReader& reader, const Entry* old_directory, const Entry* new_directory)
      : old_(reader, GetListing(old_directory)), new_(reader, GetListing(new_directory)) {}

  // The entries stay valid until the next call.
  StatusOr<Difference> FindNext() {
    while (true) {
      if (current_.old_entry != nullptr) old_.Advance();
      if (current_.new_entry != nullptr) new_.Advance();
      ZENITH_RETURN_IF_ERROR(SeekFirstEntries());
      if (current_.old_entry == nullptr || current_.new_entry == nullptr ||
          *current_.old_entry != *current_.new_entry) {
        return current_;
      }
    }
  }

 private:
  // Sets current_ to the entries with the lowest name, skipping shards that both sides share.
  Status SeekFirstEntries() {
    current_ = {};
    while (true) {
      const bool old_is_first =
          !old_.IsAtEnd() && (new_.IsAtEnd() || old_.GetName() <= new_.GetName());
      const bool new_is_first =
          !new_.IsAtEnd() && (old_.IsAtEnd() || new_.GetName() <= old_.GetName());
      const Shard* old_shard = old_is_first ? old_.GetShard() : nullptr;
      const Shard* new_shard = new_is_first ? new_.GetShard() : nullptr;
      if (old_shard == nullptr && new_shard == nullptr) {
        current_ = {old_is_first ? old_.GetEntry() : nullptr,
                    new_is_first ? new_.GetEntry() : nullptr};
        return OkStatus();
      }
      if (old_shard != nullptr && new_shard != nullptr && *old_shard == *new_shard) {
        old_.Advance();
        new_.Advance();
      } else if (new_shard == nullptr ||
                 (old_shard != nullptr && old_shard->level >= new_shard->level)) {
        ZENITH_RETURN_IF_ERROR(old_.EnterShard());
      } else {
        ZENITH_RETURN_IF_ERROR(new_.EnterShard());
      }
    }
  }

  ListingCursor old_;
  ListingCursor new_;
  Difference current_;
};

}  // namespace

Status DiffTrees(const TreeReader& reader, const Entry* old_root, const Entry* new_root,
                 DiffVisitor visit) {
  if (old_root == new_root || (old_root && new_root && *old_root == *new_root)) return OkStatus();
  TreePath path;
  std::vector<ListingDiff> stack;  // One level for each directory of `path`, and one for the root.
  for (ListingDiff::Difference difference{old_root, new_root};;) {
    if (difference.IsEnd()) {
      stack.pop_back();
    } else {
      const auto [old_entry, new_entry] = difference;
      if (!stack.empty()) path.push_back((old_entry != nullptr ? old_entry : new_entry)->name);
      ZENITH_ASSIGN_OR_RETURN(const bool descends, visit(path, old_entry, new_entry));
      if (descends) stack.emplace_back(reader, old_entry, new_entry);
    }
    if (stack.empty()) return OkStatus();
    path.resize(stack.size() - 1);
    ZENITH_ASSIGN_OR_RETURN(difference, stack.back().FindNext());
  }
}

}  // namespace zenith
