#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "catalog/tree_reader.h"
#include "format/recorded_operations.h"

namespace zenith {

struct RevisionRecord {
  friend bool operator==(const RevisionRecord&, const RevisionRecord&) = default;

  uint64_t revision = 0;
  ObjectRef root;  // Its root catalog.
  int64_t publish_unix_seconds = 0;
  // Any bytes; publisher and publish_id up to 255 each, description up to 800.
  std::string publisher;
  std::string publish_id;
  std::string description;
  std::string message;       // The publisher's own text: up to 4,095 bytes other than NUL.
  uint64_t untagged_by = 0;  // The latest revision that took a tag from this one, or 0.
  // The origin's cumulative run time at the commit. It is 0 in the records of 0.4.0 and earlier,
  // and counts from the latest such record.
  uint64_t run_time_ms = 0;
  // The key list in which `publisher` was a name. It is 0 in the records of 0.3.0 and earlier.
  uint64_t key_list_number = 0;
  // See ComputeOperationsDigest. It is empty in the records of 0.4.0 and earlier.
  std::string operations_digest;
  // See kArgumentsHeader. It is 0 if the publisher or the origin was of 0.5.0 or earlier.
  uint64_t arguments_hash = 0;
};

// Returns the newest of `records` that was committed at least `age` before the origin's cumulative
// run time reached `run_time_ms`. Its predecessors were too, even if an origin up to 0.4.0 has
// reset the run time since.
std::optional<uint64_t> FindLastRevisionOfAge(std::span<const RevisionRecord> records,
                                              uint64_t run_time_ms, Duration age);

// The past of a tag name. All numbers are 0 if no origin after 0.4.0 has changed the tag.
struct TagHistory {
  uint64_t changed_by = 0;        // The latest revision that changed the tag or its expiry.
  uint64_t highest_revision = 0;  // The highest revision that the tag has named.
  // If not 0, the origin's run time at which the tag expires, provided that it still names
  // `expiring_revision`: an origin up to 0.4.0 moves a tag without updating its history.
  uint64_t expiry_run_time_ms = 0;
  uint64_t expiring_revision = 0;
  std::string publish_id;  // Of `changed_by`. An origin up to 0.5.0 stores none.

  // Returns 0 if the tag, which names `revision`, does not expire.
  uint64_t GetExpiryRunTimeMs(uint64_t revision) const {
    return revision == expiring_revision ? expiry_run_time_ms : 0;
  }
};

// The publisher that set a tag last.
struct TagOwner {
  std::string name;              // Empty if it is unknown.
  uint64_t key_list_number = 0;  // The list in which it had that name, or 0 if that is unknown.
};

// A tag name is a valid file name without control characters that is not a number.
Status ValidateTagName(std::string_view name);

// The retained revisions and the tags. The index is itself a catalog tree that contains the root
// catalog of every revision, so whatever walks catalogs also walks all retained revisions.
//
// An instance is a value: edits change only it. `reader` must outlive it, and be able to load what
// the writers have received. Const methods are thread-safe.
class RevisionIndex {
 public:
  static RevisionIndex CreateEmpty(const TreeReader& reader);
  static StatusOr<RevisionIndex> Open(const TreeReader& reader, const ObjectRef& index);

  StatusOr<std::optional<RevisionRecord>> FindRevision(uint64_t revision) const;
  // Like FindRevision, but returns kFailedPrecondition if `revision` is not retained.
  StatusOr<RevisionRecord> GetRevision(uint64_t revision) const;
  // Returns the newest `max_count` records, oldest first.
  StatusOr<std::vector<RevisionRecord>> ListRevisions(uint64_t max_count = UINT64_MAX) const;
  StatusOr<std::optional<uint64_t>> FindTag(std::string_view name) const;
  StatusOr<std::map<std::string, uint64_t>> ListTags() const;
  // Returns the owner of the existing tag `name`. Earlier
  // releases stored no owner, so the records up to `last_revision` stand in for an absent one.
  StatusOr<TagOwner> GetTagOwner(const std::string& name, uint64_t last_revision) const;
  // The history of a removed tag lasts until the revision that removed it expires.
  StatusOr<TagHistory> GetTagHistory(const std::string& name) const;
  // Returns the publish id of the latest change of the tag `name`, or "" if that is unknown.
  StatusOr<std::string> GetTagPublishId(const std::string& name) const;
  // Returns an object of RetainReplacedObjects, or kFailedPrecondition if it is not retained.
  StatusOr<ObjectRef> GetReplacedObject(const Hash& hash) const;
  // Returns the objects of each RetainReplacedObjects whose `last_revision` is `min_revision` or
  // later.
  StatusOr<std::set<ObjectRef>> ListReplacedObjects(uint64_t min_revision) const;
  // These two take records of this index.
  StatusOr<OperationLog> LoadOperations(const RevisionRecord& record) const;
  // True if one of `records` has expired revisions.
  StatusOr<bool> HasExpiry(std::span<const RevisionRecord> records) const;

  // `operations` must be those of record.operations_digest.
  Status AddRevision(const ObjectWriter& writer, const RevisionRecord& record,
                     std::span<const Operation> operations = {});
  // The caller keeps tagged revisions.
  Status RemoveRevisions(const ObjectWriter& writer, const std::vector<uint64_t>& revisions);
  // Creates or moves a tag. Returns kNotFound if `revision` is not retained.
  Status SetTag(const ObjectWriter& writer, const std::string& name, uint64_t revision);
  // Holds until the existing tag `name` is moved or removed.
  Status SetTagOwner(const ObjectWriter& writer, const std::string& name, const TagOwner& owner);
  Status SetTagHistory(const ObjectWriter& writer, const std::string& name,
                       const TagHistory& history);
  // Returns kNotFound if there is no such tag.
  Status RemoveTag(const ObjectWriter& writer, const std::string& name);

  // Call before `revision` moves or removes tag `name`: sets `untagged_by` of the revision that the
  // tag names, if there is such a tag.
  Status RecordTagLoss(const ObjectWriter& writer, const std::string& name, uint64_t revision);

  // Makes the index reach the root catalog `purge_list`, so that every version replicates it.
  Status SetPurgeList(const ObjectWriter& writer, const ObjectRef& purge_list);
  StatusOr<std::optional<ObjectRef>> FindPurgeList() const;
  // Keeps the catalogs and extent pages `objects`, but not what they refer to, for as long as a
  // revision up to `last_revision` is retained. Running jobs still load them after a purge.
  Status RetainReplacedObjects(const ObjectLoader& loader, const ObjectWriter& writer,
                               uint64_t last_revision, const std::set<ObjectRef>& objects);
  // Retains the values of `substitutes` instead of the replaced objects that its keys name.
  // GetReplacedObject then returns them for those hashes.
  Status SubstituteReplacedObjects(const ObjectLoader& loader, const ObjectWriter& writer,
                                   const std::map<Hash, ObjectRef>& substitutes);

  // Returns the reference for Manifest::revision_index.
  StatusOr<ObjectRef> Write(const ObjectWriter& writer) const;

 private:
  RevisionIndex(const TreeReader& reader, Entry root) : reader_(&reader), root_(std::move(root)) {}

  StatusOr<EntryPtr> FindEntry(const TreePath& path) const;
  StatusOr<uint64_t> GetTag(const std::string& name) const;
  // Drops the history of each removed tag whose `changed_by` is not retained.
  Status PruneTagHistories(const ObjectWriter& writer);
  // Visits the last `max_count` children of the top-level directory `name`.
  Status VisitChildren(std::string_view name, uint64_t max_count,
                       absl::FunctionRef<Status(const Entry&)> visit) const;

  const TreeReader* reader_;
  Entry root_;
};

// Returns the revision that `name`, a number or a tag, stands for. Only a tag loads `index`.
StatusOr<uint64_t> ResolveRevisionName(const TreeReader& reader, const ObjectRef& index,
                                       const std::string& name);

}  // namespace zenith
