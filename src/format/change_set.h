// Change sets: what the origin turns into one revision. See docs/publish-protocol.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "format/object_ref.h"
#include "format/path.h"

namespace zenith {

inline constexpr size_t kMaxOperationCount = 4096;
inline constexpr size_t kMaxRevisionMessageBytes = kMaxSymlinkTargetBytes;

// One step of a change set.
struct Operation {
  enum class Type : uint8_t {
    // Replaces `path` with the single entry of `root_catalog`, whose name is
    // ignored. Creates missing parent directories.
    kPut = 1,
    // Like kPut, but merges directories into the existing ones, which keep their attributes.
    kOverlay = 2,
    // Removes `path`, which must exist.
    kRemove = 3,
    // Replaces `path` with `source_path` of `revision` or, without one, of the
    // tree as the preceding operations left it. A rollback copies a path onto
    // itself. Without `revision`, that marks a directory that a merge replaces.
    kCopy = 4,
    // Points `tag` at `revision` or, without one, at the new revision.
    kSetTag = 5,
    kRemoveTag = 6,
    // Installs the signed `key_list`, which must succeed the current one.
    kSetKeyList = 7,
    // Drops `expired_revisions` from the revision index, except for those that
    // are tagged or current.
    kExpireRevisions = 8,
    // Applies to `path` the differences between its state in the base revision and `root_catalog`.
    kMerge = 9,
    // Records `message` in the revision log.
    kSetMessage = 10,
    // Raises Manifest::format_version to `format_version`.
    kSetFormatVersion = 11,
  };

  static Operation MakePut(TreePath path, const ObjectRef& root_catalog);
  static Operation MakeOverlay(TreePath path, const ObjectRef& root_catalog);
  static Operation MakeMerge(TreePath path, const ObjectRef& root_catalog);
  static Operation MakeRemove(TreePath path);
  static Operation MakeCopy(TreePath source_path, TreePath path, std::optional<uint64_t> revision,
                            bool overwrite);
  static Operation MakeSetTag(std::string tag, std::optional<uint64_t> revision, bool overwrite);
  static Operation MakeRemoveTag(std::string tag);
  static Operation MakeSetKeyList(std::string key_list);
  static Operation MakeExpireRevisions(std::vector<uint64_t> revisions);
  static Operation MakeSetMessage(std::string message);
  static Operation MakeSetFormatVersion(uint64_t format_version);

  // True for the operations that write `path`.
  bool EditsTree() const { return type <= Type::kCopy || type == Type::kMerge; }
  // True for the operations that have a `root_catalog`.
  bool AddsContent() const { return type <= Type::kOverlay || type == Type::kMerge; }

  bool operator==(const Operation&) const = default;

  Type type = Type::kPut;
  TreePath path;
  ObjectRef root_catalog;
  TreePath source_path;
  std::optional<uint64_t> revision;
  std::string tag;
  // Whether kCopy and kSetTag may replace an existing path or tag.
  bool overwrite = true;
  // Whether kSetTag, with `overwrite`, may move the tag to an older revision.
  bool may_move_back = false;
  // The origin's run time after which `zenith gc` removes the tag of a kSetTag, or 0 for none.
  uint64_t tag_lifetime_ms = 0;
  std::string key_list;
  std::vector<uint64_t> expired_revisions;
  std::string message;  // Without NUL.
  uint64_t format_version = 0;
};

// True if `operation` only marks a directory that a merge replaces.
bool IsReplacementMark(const Operation& operation);

// Operations that become one revision, in order, all or none.
struct ChangeSet {
  bool operator==(const ChangeSet&) const = default;

  // The revision that the publisher started from. The origin refuses the change
  // set if a later revision changed an entry that is written here.
  uint64_t base_revision = 0;
  std::vector<Operation> operations;
};

// Returns a line for the revision log, such as "publish /a/b; tag v1", of at most 800 bytes.
// A truncated line ends in "...", after a digest of the whole line without replacement marks.
std::string DescribeChangeSet(const ChangeSet& change_set);

std::string EncodeChangeSet(const ChangeSet& change_set);

// Rejects malformed input, invalid names in paths, and change sets with
// no operation or more than kMaxOperationCount.
StatusOr<ChangeSet> DecodeChangeSet(std::string_view bytes);

}  // namespace zenith
