#include "catalog/tree_diff.h"

#include <sys/stat.h>

#include <optional>

#include "catalog/listing_cursor.h"
#include "catalog/shard_prefetcher.h"

namespace zenith {
namespace {

ListingPtr GetListing(const Entry* entry) { return entry == nullptr ? nullptr : entry->listing; }

// The prefetchers of the two trees. A tree without a root listing has none.
struct Prefetchers {
  void Start(const TreeReader& reader, const ListingPtr& old_root, const ListingPtr& new_root) {
    if (old_root != nullptr) old_tree.emplace(reader, *old_root);
    if (new_root != nullptr) new_tree.emplace(reader, *new_root);
    if (!old_tree || !new_tree) return;
    old_tree->ExcludeShardsOf(*new_tree);
    new_tree->ExcludeShardsOf(*old_tree);
  }

  std::optional<ShardPrefetcher> old_tree;
  std::optional<ShardPrefetcher> new_tree;
};

Status EnterShard(ListingCursor& cursor, std::optional<ShardPrefetcher>& prefetcher) {
  if (prefetcher) ZENITH_RETURN_IF_ERROR(prefetcher->PrepareShard(*cursor.GetShard()));
  return cursor.EnterShard();
}

// Yields the differing children of two directories.
class ListingDiff {
 public:
  struct Difference {
    const Entry* old_entry = nullptr;
    const Entry* new_entry = nullptr;

    bool IsEnd() const { return old_entry == nullptr && new_entry == nullptr; }
  };

  ListingDiff(const TreeReader& reader, Prefetchers& prefetchers, const Entry* old_directory,
              const Entry* new_directory)
      : prefetchers_(prefetchers),
        old_(reader, GetListing(old_directory)),
        new_(reader, GetListing(new_directory)) {}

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
        ZENITH_RETURN_IF_ERROR(EnterShard(old_, prefetchers_.old_tree));
      } else {
        ZENITH_RETURN_IF_ERROR(EnterShard(new_, prefetchers_.new_tree));
      }
    }
  }

  Prefetchers& prefetchers_;
  ListingCursor old_;
  ListingCursor new_;
  Difference current_;
};

// True if the owner or the group may read or execute what others may not, or if they are inherited.
bool DoesOwnerMatter(const Entry& entry) {
  const uint32_t privileged_bits = (entry.mode >> 6 | entry.mode >> 3) & ~entry.mode;
  return (privileged_bits & (S_IROTH | S_IXOTH)) != 0 || (entry.mode & (S_ISUID | S_ISGID)) != 0;
}

}  // namespace

Status DiffTrees(const TreeReader& reader, const Entry* old_root, const Entry* new_root,
                 DiffVisitor visit, CatalogLoading loading) {
  if (AreEntriesEqual(old_root, new_root)) return OkStatus();
  Prefetchers prefetchers;
  if (loading == CatalogLoading::kParallel) {
    prefetchers.Start(reader, GetListing(old_root), GetListing(new_root));
  }
  TreePath path;
  std::vector<ListingDiff> stack;  // One level for each directory of `path`, and one for the root.
  for (ListingDiff::Difference difference{old_root, new_root};;) {
    if (difference.IsEnd()) {
      stack.pop_back();
    } else {
      const auto [old_entry, new_entry] = difference;
      if (!stack.empty()) path.push_back((old_entry != nullptr ? old_entry : new_entry)->name);
      ZENITH_ASSIGN_OR_RETURN(const bool descends, visit(path, old_entry, new_entry));
      if (descends) stack.emplace_back(reader, prefetchers, old_entry, new_entry);
    }
    if (stack.empty()) return OkStatus();
    path.resize(stack.size() - 1);
    ZENITH_ASSIGN_OR_RETURN(difference, stack.back().FindNext());
  }
}

StatusOr<bool> IsEntryModified(const TreeReader& reader, const Entry* old_entry,
                               const Entry* new_entry) {
  if (old_entry == nullptr || new_entry == nullptr) return old_entry != new_entry;
  if (HaveSameAttributesAndContent(*old_entry, *new_entry)) return false;
  if (!old_entry->is_directory() || !new_entry->is_directory()) return true;
  Entry with_old_mtime = *new_entry;
  with_old_mtime.mtime = old_entry->mtime;
  if (!HaveSameAttributesAndContent(*old_entry, with_old_mtime)) return true;
  bool has_same_names = old_entry->listing->name_count() == new_entry->listing->name_count();
  const auto visit = [&](const TreePath& path, const Entry* left, const Entry* right) {
    has_same_names &= left != nullptr && right != nullptr && left->type == right->type;
    return path.empty() && has_same_names;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, old_entry, new_entry, visit));
  return has_same_names;
}

StatusOr<std::optional<TreePath>> FindContentDifference(const TreeReader& reader,
                                                        const Entry* old_root,
                                                        const Entry* new_root) {
  std::optional<TreePath> difference;
  const auto visit = [&](const TreePath& path, const Entry* left, const Entry* right) {
    if (difference) return false;
    if (left == nullptr || right == nullptr || left->type != right->type ||
        left->mode != right->mode || left->content_hash != right->content_hash ||
        left->symlink_target != right->symlink_target ||
        left->GetMetadata() != right->GetMetadata() ||
        (DoesOwnerMatter(*left) && (left->uid != right->uid || left->gid != right->gid))) {
      difference = path;
    }
    return !difference;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, old_root, new_root, visit));
  return difference;
}

}  // namespace zenith
