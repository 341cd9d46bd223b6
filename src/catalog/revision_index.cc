#include "catalog/revision_index.h"

#include <algorithm>

#include "catalog/legacy_descriptions.h"
#include "catalog/listing_builder.h"
#include "catalog/tree_editor.h"
#include "format/change_set.h"

namespace zenith {
namespace {

constexpr char kRevisionsDirectory[] = "revisions";
constexpr char kTagsDirectory[] = "tags";
constexpr char kTagOwnersDirectory[] = "tag-owners";
constexpr char kTagHistoryDirectory[] = "tag-history";
constexpr char kPurgeListDirectory[] = "purge-list";
constexpr char kReplacedDirectory[] = "replaced";
constexpr char kOperationsDirectory[] = "operations";
constexpr char kUntaggedLink[] = "untagged";
constexpr char kRunTimeLink[] = "run-time";

// Zero-padded, so that names sort as numbers do.
std::string GetRevisionName(uint64_t revision) { return fmt::format("{:020}", revision); }

// A file that uses `object` as its pack makes every version keep it without decoding it.
StatusOr<Entry> MakeRetainingFile(const ObjectLoader& loader, const ObjectRef& object) {
  const auto size = static_cast<uint32_t>(std::min<uint64_t>(object.size, kMaxBlockContentBytes));
  Hash hash = object.hash;
  if (size < object.size) {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, loader(object));
    hash = ComputeHash(std::string_view(bytes).substr(0, size));
  }
  return Entry{.size = size,
               .content_hash = hash,
               .extents = {{BlockRef{object, 0, size, size, hash}, 0, size}}};
}

Entry MakeTreeEntry(const ObjectRef& root, const Listing& root_listing) {
  Entry tree = MakeDirectoryEntry("tree");
  tree.listing = Listing::FromShards({MakeShard(root, root_listing)});
  return tree;
}

// The targets of its symlinks, concatenated, are the encoded operations.
StatusOr<Entry> MakeOperationsEntry(const ObjectWriter& writer,
                                    std::span<const Operation> operations) {
  const std::string text = EncodeOperations(RecordOperations(operations));
  ListingBuilder builder(writer);
  for (size_t offset = 0; offset < text.size(); offset += kMaxSymlinkTargetBytes) {
    ZENITH_RETURN_IF_ERROR(builder.AddEntry(MakeSymlinkEntry(
        fmt::format("{:010}", offset), text.substr(offset, kMaxSymlinkTargetBytes))));
  }
  Entry directory = MakeDirectoryEntry(kOperationsDirectory);
  ZENITH_ASSIGN_OR_RETURN(directory.listing, builder.Finish());
  return directory;
}

Entry MakeRevisionEntry(const RevisionRecord& record, const Listing& root_listing,
                        Entry operations) {
  std::string details =
      fmt::format("{},{},{}", PercentEncode(record.publisher), PercentEncode(record.publish_id),
                  PercentEncode(record.description));
  const bool has_operations = !record.operations_digest.empty();
  if (record.key_list_number > 0 || has_operations) {
    details += fmt::format(",{}", record.key_list_number);
  }
  if (has_operations) details += ',' + record.operations_digest;
  if (has_operations && record.arguments_hash != 0)
    details += fmt::format(",{}", record.arguments_hash);
  Entry entry = MakeDirectoryEntry("", {.seconds = record.publish_unix_seconds});
  std::vector<Entry> children;
  children.push_back(MakeSymlinkEntry("details", details));
  if (!record.message.empty()) children.push_back(MakeSymlinkEntry("message", record.message));
  if (has_operations) children.push_back(std::move(operations));
  if (record.run_time_ms > 0) {
    children.push_back(MakeSymlinkEntry(kRunTimeLink, std::to_string(record.run_time_ms)));
  }
  children.push_back(MakeTreeEntry(record.root, root_listing));
  entry.listing = Listing::FromEntries(std::move(children));
  return entry;
}

StatusOr<RevisionRecord> ParseRevisionEntry(const TreeReader& reader, const Entry& entry) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr details, reader.LookUp(entry, "details"));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr message, reader.LookUp(entry, "message"));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr tree, reader.LookUp(entry, "tree"));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr untagged, reader.LookUp(entry, kUntaggedLink));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr run_time, reader.LookUp(entry, kRunTimeLink));
  const std::optional<uint64_t> revision = ParseUint64(entry.name);
  if (revision && details && tree && tree->is_directory() && tree->listing->shards().size() == 1) {
    std::vector<std::string> fields;
    for (const std::string_view field : SplitText(details->symlink_target, ',')) {
      fields.push_back(PercentDecode(field).value_or(std::string(field)));
    }
    if (fields.size() >= 3) {
      RevisionRecord record{*revision,
                            tree->listing->shards().front().catalog,
                            entry.mtime.seconds,
                            fields[0],
                            fields[1],
                            fields[2],
                            message != nullptr ? message->symlink_target : ""};
      if (fields.size() > 3) record.key_list_number = ParseUint64(fields[3]).value_or(0);
      if (fields.size() > 4) record.operations_digest = fields[4];
      if (fields.size() > 5) record.arguments_hash = ParseUint64(fields[5]).value_or(0);
      if (untagged) record.untagged_by = ParseUint64(untagged->symlink_target).value_or(0);
      if (run_time) record.run_time_ms = ParseUint64(run_time->symlink_target).value_or(0);
      return record;
    }
  }
  return DataLossError("the revision index has an invalid record {}", Quote(entry.name));
}

StatusOr<uint64_t> ParseTagEntry(const Entry& entry) {
  if (const std::optional<uint64_t> revision = ParseUint64(entry.symlink_target)) return *revision;
  return DataLossError("the revision index has an invalid tag {}", Quote(entry.name));
}

TagHistory ParseTagHistory(const Entry& link) {
  std::vector<std::string_view> fields = SplitText(link.symlink_target, ',');
  fields.resize(5);
  const auto parse_field = [&](size_t index) { return ParseUint64(fields[index]).value_or(0); };
  return {parse_field(0), parse_field(1), parse_field(2), parse_field(3),
          PercentDecode(fields[4]).value_or("")};
}

}  // namespace

std::optional<uint64_t> FindLastRevisionOfAge(std::span<const RevisionRecord> records,
                                              uint64_t run_time_ms, Duration age) {
  const auto age_ms =
      static_cast<uint64_t>(std::chrono::ceil<std::chrono::milliseconds>(age).count());
  std::optional<uint64_t> revision;
  for (const RevisionRecord& record : records) {
    if (run_time_ms >= age_ms && record.run_time_ms <= run_time_ms - age_ms)
      revision = record.revision;
  }
  return revision;
}

Status ValidateTagName(std::string_view name) {
  if (IsValidName(name) && EscapeControlCharacters(name) == name && !ParseUint64(name)) {
    return OkStatus();
  }
  return InvalidArgumentError(
      "invalid tag name {}: expected 1 to 255 bytes without '/' or control characters, and not a "
      "number",
      Quote(name));
}

RevisionIndex RevisionIndex::CreateEmpty(const TreeReader& reader) {
  Entry root = MakeDirectoryEntry("");
  root.listing = Listing::FromEntries(
      {MakeDirectoryEntry(kRevisionsDirectory), MakeDirectoryEntry(kTagsDirectory)});
  return {reader, std::move(root)};
}

StatusOr<RevisionIndex> RevisionIndex::Open(const TreeReader& reader, const ObjectRef& index) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(index));
  return RevisionIndex(reader, *root);
}

StatusOr<std::optional<RevisionRecord>> RevisionIndex::FindRevision(uint64_t revision) const {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry,
                          FindEntry({kRevisionsDirectory, GetRevisionName(revision)}));
  if (entry == nullptr) return std::nullopt;
  return ParseRevisionEntry(*reader_, *entry);
}

StatusOr<RevisionRecord> RevisionIndex::GetRevision(uint64_t revision) const {
  ZENITH_ASSIGN_OR_RETURN(std::optional<RevisionRecord> record, FindRevision(revision));
  if (record) return *std::move(record);
  return FailedPreconditionError("revision {} does not exist or has expired", revision);
}

StatusOr<std::vector<RevisionRecord>> RevisionIndex::ListRevisions(uint64_t max_count) const {
  std::vector<RevisionRecord> records;
  ZENITH_RETURN_IF_ERROR(
      VisitChildren(kRevisionsDirectory, max_count, [&](const Entry& entry) -> Status {
        ZENITH_ASSIGN_OR_RETURN(records.emplace_back(), ParseRevisionEntry(*reader_, entry));
        return OkStatus();
      }));
  return records;
}

StatusOr<std::optional<uint64_t>> RevisionIndex::FindTag(std::string_view name) const {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, FindEntry({kTagsDirectory, std::string(name)}));
  if (entry == nullptr) return std::nullopt;
  return ParseTagEntry(*entry);
}

StatusOr<std::map<std::string, uint64_t>> RevisionIndex::ListTags() const {
  std::map<std::string, uint64_t> tags;
  ZENITH_RETURN_IF_ERROR(
      VisitChildren(kTagsDirectory, UINT64_MAX, [&](const Entry& entry) -> Status {
        ZENITH_ASSIGN_OR_RETURN(tags[entry.name], ParseTagEntry(entry));
        return OkStatus();
      }));
  return tags;
}

StatusOr<TagOwner> RevisionIndex::GetTagOwner(const std::string& name,
                                              uint64_t last_revision) const {
  ZENITH_ASSIGN_OR_RETURN(const uint64_t revision, GetTag(name));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr link, FindEntry({kTagOwnersDirectory, name}));
  // An origin of an earlier release moves a tag without updating `link`.
  const std::string prefix = fmt::format("{},", revision);
  if (link != nullptr && link->symlink_target.starts_with(prefix)) {
    TagOwner owner{PercentDecode(link->symlink_target.substr(prefix.size())).value_or(""),
                   link->uid};
    if (owner.key_list_number > 0) return owner;
    // An origin of 0.5.0 stored only the name.
    ZENITH_ASSIGN_OR_RETURN(const TagHistory history, GetTagHistory(name));
    ZENITH_ASSIGN_OR_RETURN(const auto record, FindRevision(history.changed_by));
    if (record && record->publisher == owner.name) owner.key_list_number = record->key_list_number;
    return owner;
  }
  TagOwner owner;
  const auto visit = [&](const Entry& entry) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, ParseRevisionEntry(*reader_, entry));
    if (record.revision > last_revision) return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(const OperationLog log, LoadOperations(record));
    for (const RecordedOperation& operation : log.operations) {
      if (operation.type == Operation::Type::kSetTag && operation.tag == name &&
          operation.number.value_or(record.revision) == revision) {
        owner = {record.publisher, record.key_list_number};
      }
    }
    return OkStatus();
  };
  ZENITH_RETURN_IF_ERROR(VisitChildren(kRevisionsDirectory, last_revision - revision + 2, visit));
  return owner;
}

StatusOr<TagHistory> RevisionIndex::GetTagHistory(const std::string& name) const {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr link, FindEntry({kTagHistoryDirectory, name}));
  return link != nullptr ? ParseTagHistory(*link) : TagHistory();
}

StatusOr<std::string> RevisionIndex::GetTagPublishId(const std::string& name) const {
  ZENITH_ASSIGN_OR_RETURN(const TagHistory history, GetTagHistory(name));
  if (!history.publish_id.empty()) return history.publish_id;
  ZENITH_ASSIGN_OR_RETURN(const auto record, FindRevision(history.changed_by));
  return record ? record->publish_id : "";
}

StatusOr<ObjectRef> RevisionIndex::GetReplacedObject(const Hash& hash) const {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr replaced, FindEntry({kReplacedDirectory}));
  std::optional<ObjectRef> object;
  const auto visit = [&](const Entry& purge) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr file, reader_->LookUp(purge, hash.ToHex()));
    if (file == nullptr || file->extents.empty()) return OkStatus();
    if (const std::optional<BlockRef>& block = file->extents.front().block) object = block->pack;
    return OkStatus();
  };
  if (replaced != nullptr) {
    ZENITH_RETURN_IF_ERROR(VisitChildren(kReplacedDirectory, UINT64_MAX, visit));
  }
  if (object) return *object;
  return FailedPreconditionError("the replaced object {} is not retained", hash);
}

StatusOr<std::set<ObjectRef>> RevisionIndex::ListReplacedObjects(uint64_t min_revision) const {
  std::set<ObjectRef> objects;
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr replaced, FindEntry({kReplacedDirectory}));
  if (replaced == nullptr) return objects;
  const auto add_object = [&](const Entry& file) {
    for (const Extent& extent : file.extents) {
      if (extent.block) objects.insert(extent.block->pack);
    }
    return true;
  };
  const auto visit = [&](const Entry& purge) {
    if (purge.name < GetRevisionName(min_revision)) return OkStatus();
    return reader_->ListDirectory(purge, 0, add_object);
  };
  ZENITH_RETURN_IF_ERROR(VisitChildren(kReplacedDirectory, UINT64_MAX, visit));
  return objects;
}

StatusOr<OperationLog> RevisionIndex::LoadOperations(const RevisionRecord& record) const {
  ZENITH_ASSIGN_OR_RETURN(
      const EntryPtr directory,
      FindEntry({kRevisionsDirectory, GetRevisionName(record.revision), kOperationsDirectory}));
  if (!IsDirectory(directory.get())) return ParseLegacyDescription(record.description);
  std::string text;
  ZENITH_RETURN_IF_ERROR(reader_->ListDirectory(*directory, 0, [&](const Entry& link) {
    text += link.symlink_target;
    return true;
  }));
  return DecodeOperations(text);
}

StatusOr<bool> RevisionIndex::HasExpiry(std::span<const RevisionRecord> records) const {
  for (auto record = records.rbegin(); record != records.rend(); ++record) {
    ZENITH_ASSIGN_OR_RETURN(const OperationLog log, LoadOperations(*record));
    if (log.Contains(Operation::Type::kExpireRevisions)) return true;
  }
  return false;
}

Status RevisionIndex::AddRevision(const ObjectWriter& writer, const RevisionRecord& record,
                                  std::span<const Operation> operations) {
  ZENITH_ASSIGN_OR_RETURN(Entry operations_entry, MakeOperationsEntry(writer, operations));
  ZENITH_ASSIGN_OR_RETURN(const ListingPtr root_listing, reader_->LoadCatalog(record.root));
  const TreePath path = {kRevisionsDirectory, GetRevisionName(record.revision)};
  ZENITH_ASSIGN_OR_RETURN(
      root_,
      TreeEditor(*reader_, writer, {})
          .Put(root_, path, MakeRevisionEntry(record, *root_listing, std::move(operations_entry))));
  return OkStatus();
}

Status RevisionIndex::RemoveRevisions(const ObjectWriter& writer,
                                      const std::vector<uint64_t>& revisions) {
  std::vector<std::string> names(revisions.size());
  std::ranges::transform(revisions, names.begin(), GetRevisionName);
  ZENITH_ASSIGN_OR_RETURN(
      root_,
      TreeEditor(*reader_, writer, {}).RemoveChildren(root_, TreePath{kRevisionsDirectory}, names));
  ZENITH_RETURN_IF_ERROR(PruneTagHistories(writer));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr replaced, FindEntry({kReplacedDirectory}));
  if (replaced == nullptr) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr retained, FindEntry({kRevisionsDirectory}));
  std::string oldest_name;
  ZENITH_RETURN_IF_ERROR(reader_->ListDirectory(*retained, 0, [&](const Entry& entry) {
    oldest_name = entry.name;
    return false;
  }));
  names.clear();
  ZENITH_RETURN_IF_ERROR(reader_->ListDirectory(*replaced, 0, [&](const Entry& entry) {
    if (entry.name < oldest_name) names.push_back(entry.name);
    return true;
  }));
  ZENITH_ASSIGN_OR_RETURN(
      root_,
      TreeEditor(*reader_, writer, {}).RemoveChildren(root_, TreePath{kReplacedDirectory}, names));
  return OkStatus();
}

Status RevisionIndex::SetPurgeList(const ObjectWriter& writer, const ObjectRef& purge_list) {
  ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, reader_->LoadCatalog(purge_list));
  ZENITH_ASSIGN_OR_RETURN(
      root_, TreeEditor(*reader_, writer, {})
                 .Put(root_, TreePath{kPurgeListDirectory}, MakeTreeEntry(purge_list, *listing)));
  return OkStatus();
}

StatusOr<std::optional<ObjectRef>> RevisionIndex::FindPurgeList() const {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr tree, FindEntry({kPurgeListDirectory}));
  if (tree == nullptr) return std::nullopt;
  if (!tree->is_directory() || tree->listing->shards().size() != 1) {
    return DataLossError("the purge list in the revision index is malformed");
  }
  return tree->listing->shards().front().catalog;
}

Status RevisionIndex::RetainReplacedObjects(const ObjectLoader& loader, const ObjectWriter& writer,
                                            uint64_t last_revision,
                                            const std::set<ObjectRef>& objects) {
  EditBatch batch;
  for (const ObjectRef& object : objects) {
    ZENITH_ASSIGN_OR_RETURN(Entry file, MakeRetainingFile(loader, object));
    batch.AddEdit({kReplacedDirectory, GetRevisionName(last_revision), object.hash.ToHex()},
                  std::move(file));
  }
  ZENITH_ASSIGN_OR_RETURN(root_, TreeEditor(*reader_, writer, {}).ApplyBatch(root_, batch));
  return OkStatus();
}

Status RevisionIndex::SubstituteReplacedObjects(const ObjectLoader& loader,
                                                const ObjectWriter& writer,
                                                const std::map<Hash, ObjectRef>& substitutes) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr replaced, FindEntry({kReplacedDirectory}));
  if (replaced == nullptr || substitutes.empty()) return OkStatus();
  std::vector<std::pair<TreePath, ObjectRef>> changes;
  const auto visit = [&](const Entry& purge) {
    return reader_->ListDirectory(purge, 0, [&](const Entry& file) {
      for (const Extent& extent : file.extents) {
        const auto found = substitutes.find(extent.block.value_or(BlockRef()).pack.hash);
        if (found == substitutes.end()) continue;
        changes.emplace_back(TreePath{kReplacedDirectory, purge.name, file.name}, found->second);
      }
      return true;
    });
  };
  ZENITH_RETURN_IF_ERROR(VisitChildren(kReplacedDirectory, UINT64_MAX, visit));
  EditBatch batch;
  for (const auto& [path, object] : changes) {
    ZENITH_ASSIGN_OR_RETURN(Entry file, MakeRetainingFile(loader, object));
    batch.AddEdit(path, std::move(file));
  }
  ZENITH_ASSIGN_OR_RETURN(root_, TreeEditor(*reader_, writer, {}).ApplyBatch(root_, batch));
  return OkStatus();
}

Status RevisionIndex::SetTag(const ObjectWriter& writer, const std::string& name,
                             uint64_t revision) {
  ZENITH_RETURN_IF_ERROR(ValidateTagName(name));
  ZENITH_ASSIGN_OR_RETURN(const auto record, FindRevision(revision));
  if (!record) return NotFoundError("revision {} does not exist or has expired", revision);
  ZENITH_ASSIGN_OR_RETURN(root_, TreeEditor(*reader_, writer, {})
                                     .Put(root_, TreePath{kTagsDirectory, name},
                                          MakeSymlinkEntry(name, std::to_string(revision))));
  return OkStatus();
}

Status RevisionIndex::SetTagOwner(const ObjectWriter& writer, const std::string& name,
                                  const TagOwner& owner) {
  ZENITH_ASSIGN_OR_RETURN(const uint64_t revision, GetTag(name));
  Entry link = MakeSymlinkEntry(name, fmt::format("{},{}", revision, PercentEncode(owner.name)));
  // An origin of 0.5.0 would take a further field of the target for a part of the name.
  link.uid = static_cast<uint32_t>(owner.key_list_number);
  ZENITH_ASSIGN_OR_RETURN(
      root_,
      TreeEditor(*reader_, writer, {}).Put(root_, TreePath{kTagOwnersDirectory, name}, link));
  return OkStatus();
}

Status RevisionIndex::SetTagHistory(const ObjectWriter& writer, const std::string& name,
                                    const TagHistory& history) {
  const std::string target = fmt::format(
      "{},{},{},{},{}", history.changed_by, history.highest_revision, history.expiry_run_time_ms,
      history.expiring_revision, PercentEncode(history.publish_id));
  const Entry link = MakeSymlinkEntry(name, target);
  ZENITH_ASSIGN_OR_RETURN(
      root_,
      TreeEditor(*reader_, writer, {}).Put(root_, TreePath{kTagHistoryDirectory, name}, link));
  return OkStatus();
}

Status RevisionIndex::PruneTagHistories(const ObjectWriter& writer) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, FindEntry({kTagHistoryDirectory}));
  if (directory == nullptr) return OkStatus();
  std::vector<std::string> names;
  const auto visit = [&](const Entry& link) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const std::optional<uint64_t> revision, FindTag(link.name));
    if (revision) return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(const auto record, FindRevision(ParseTagHistory(link).changed_by));
    if (!record) names.push_back(link.name);
    return OkStatus();
  };
  ZENITH_RETURN_IF_ERROR(VisitChildren(kTagHistoryDirectory, UINT64_MAX, visit));
  ZENITH_ASSIGN_OR_RETURN(root_, TreeEditor(*reader_, writer, {})
                                     .RemoveChildren(root_, TreePath{kTagHistoryDirectory}, names));
  return OkStatus();
}

Status RevisionIndex::RemoveTag(const ObjectWriter& writer, const std::string& name) {
  ZENITH_RETURN_IF_ERROR(GetTag(name).status());
  for (const char* directory : {kTagsDirectory, kTagOwnersDirectory}) {
    const TreePath path = {directory, name};
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, FindEntry(path));
    if (entry == nullptr) continue;
    ZENITH_ASSIGN_OR_RETURN(root_, TreeEditor(*reader_, writer, {}).Remove(root_, path));
  }
  return OkStatus();
}

Status RevisionIndex::RecordTagLoss(const ObjectWriter& writer, const std::string& name,
                                    uint64_t revision) {
  ZENITH_ASSIGN_OR_RETURN(const std::optional<uint64_t> tagged_revision, FindTag(name));
  if (!tagged_revision) return OkStatus();
  const TreePath path = {kRevisionsDirectory, GetRevisionName(*tagged_revision), kUntaggedLink};
  const Entry link = MakeSymlinkEntry(kUntaggedLink, std::to_string(revision));
  ZENITH_ASSIGN_OR_RETURN(root_, TreeEditor(*reader_, writer, {}).Put(root_, path, link));
  return OkStatus();
}

StatusOr<ObjectRef> RevisionIndex::Write(const ObjectWriter& writer) const {
  return WriteRootCatalog(writer, root_);
}

StatusOr<EntryPtr> RevisionIndex::FindEntry(const TreePath& path) const {
  return reader_->LookUpPath(std::make_shared<Entry>(root_), path);
}

StatusOr<uint64_t> RevisionIndex::GetTag(const std::string& name) const {
  ZENITH_ASSIGN_OR_RETURN(const std::optional<uint64_t> revision, FindTag(name));
  if (!revision) return NotFoundError("tag {} does not exist", Quote(name));
  return *revision;
}

Status RevisionIndex::VisitChildren(std::string_view name, uint64_t max_count,
                                    absl::FunctionRef<Status(const Entry&)> visit) const {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, reader_->LookUp(root_, name));
  if (directory == nullptr || !directory->is_directory()) {
    return DataLossError("the revision index has no directory {}", Quote(name));
  }
  const uint64_t count = directory->listing->name_count();
  Status status;
  ZENITH_RETURN_IF_ERROR(reader_->ListDirectory(*directory, count - std::min(count, max_count),
                                                [&](const Entry& entry) {
                                                  status = visit(entry);
                                                  return status.ok();
                                                }));
  return status;
}

StatusOr<uint64_t> ResolveRevisionName(const TreeReader& reader, const ObjectRef& index,
                                       const std::string& name) {
  if (const std::optional<uint64_t> number = ParseUint64(name)) return *number;
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex opened_index, RevisionIndex::Open(reader, index));
  ZENITH_ASSIGN_OR_RETURN(const std::optional<uint64_t> revision, opened_index.FindTag(name));
  if (!revision) return NotFoundError("{} is neither a revision number nor a tag", Quote(name));
  return *revision;
}

}  // namespace zenith
