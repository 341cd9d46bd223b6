// Publishes local trees as one revision.
//
//   Source -> BatchStream -> Deduplicator -> PackWriter ----> ObjectUploader -> commit
//   (scan)    (read, chunk,  (reference or   (compress)       ^
//             hash, query)   store again) -> TreeAssembler ---'
//
// Before that, CheckSource walks each source once. The commit is a ReviewAndCommit.
// Every stage holds a bounded amount, so memory does not grow with the size of the tree.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/path.h"
#include "publish/origin_client.h"
#include "publish/pack_writer.h"
#include "publish/publish_stats.h"
#include "publish/reuse_policy.h"
#include "publish/review/reviewed_commit.h"
#include "publish/source_filter.h"
#include "publish/start_packs/options.h"

namespace zenith {

struct PathChange {
  enum class Type : uint8_t {
    kPut,      // Replaces `path` with `source`: anything that OpenSource accepts.
    kOverlay,  // Merges `source` into `path`.
    kSymlink,  // Makes `path` a symlink whose target is `source`.
    kRemove,
    kMerge,   // Applies the differences between the base revision and the tree of `open_source`.
    kRepack,  // Builds start packs for the published tree at `path`, and compacts its packs.
  };

  bool HasSource() const { return type != Type::kSymlink && type != Type::kRemove; }

  Type type = Type::kPut;
  TreePath path;
  std::string source;
  // If set, replaces OpenSource(source). Its argument outlives its result.
  std::function<StatusOr<std::unique_ptr<Source>>(const DraftStore&)> open_source;
  std::optional<TreePath> transaction_path;  // See SourceFilter.
  // If set, returns the directories that a merge replaces. Any change in one of them since the base
  // revision is a conflict.
  std::function<StatusOr<std::set<TreePath>>(const DraftStore&)> list_replaced_paths;
  ImageOptions image;  // Its settings come from FilterOptions.
};

struct PublishOptions {
  // Readers also wait for the disk and the origin, so a small machine needs more than its cores.
  int GetReaderThreadCount() const { return std::max(thread_count, 8); }

  std::vector<PathChange> changes;  // Applied in order.
  std::vector<std::string> tags;    // Name the new revision.
  std::vector<std::string> removed_tags;
  uint64_t tag_lifetime_ms = 0;  // See Operation.
  bool move_tags = false;        // Whether a tag may exist already.
  bool dry_run = false;          // Must match the OriginClient.
  bool may_be_repeated = false;  // Whether an earlier command may have applied the publish id.
  bool are_deltas_disabled = false;
  bool compacts_shared_packs = false;  // Whether a repack ignores the files at other paths.
  int thread_count = 1;
  FilterOptions filter;
  ReviewOptions review;
  LayoutOptions layout;
  ReuseOptions reuse;
  StartPackOptions start_packs;
};

// Makes the checks of PublishChanges that need neither the origin nor the sources.
Status ValidatePublishOptions(const PublishOptions& options);

// Uploads what `origin` lacks and commits, with the errors of ReviewAndCommit. An error before
// the commit changes nothing in the repository. `stats` may be read while it runs.
StatusOr<CommitReply> PublishChanges(OriginClient& origin, const PublishOptions& options,
                                     PublishStats& stats);

// True if `error` says that the origin lost objects of the publish, as it does when it crashes, or
// that the publish is outdated, and every source can be read a second time.
bool CanStartOver(const PublishOptions& options, const Status& error);

}  // namespace zenith
