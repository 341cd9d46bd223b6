#include "format/change_set.h"

#include "format/key_list.h"
#include "format/wire_fields.h"

namespace zenith {
namespace {

using Type = Operation::Type;

constexpr size_t kMaxDescriptionBytes = 800;
constexpr size_t kMaxExpiredRevisionCount = size_t{1} << 20;
// The value of the field `overwrite` that also encodes `may_move_back`.
constexpr uint64_t kMoveBackMode = 2;
// Added to that field if `tag_lifetime_ms` follows.
constexpr uint64_t kTagLifetimeFlag = 4;
constexpr uint64_t kMaxTagLifetimeMs = uint64_t{1} << 62;

Operation MakeOperation(Type type, TreePath path = {}) {
  Operation operation;
  operation.type = type;
  operation.path = std::move(path);
  return operation;
}

bool HasRevisionFields(Type type) { return type == Type::kCopy || type == Type::kSetTag; }
bool HasTagField(Type type) { return type == Type::kSetTag || type == Type::kRemoveTag; }

void WriteOperation(ByteWriter& writer, const Operation& operation) {
  writer.WriteVarint(static_cast<uint8_t>(operation.type));
  if (operation.EditsTree()) WriteTreePath(writer, operation.path);
  if (operation.AddsContent()) WriteObjectRef(writer, operation.root_catalog);
  if (operation.type == Type::kCopy) WriteTreePath(writer, operation.source_path);
  if (HasTagField(operation.type)) writer.WriteString(operation.tag);
  if (HasRevisionFields(operation.type)) {
    const uint64_t mode = operation.may_move_back ? kMoveBackMode : uint64_t{operation.overwrite};
    writer.WriteVarint(operation.tag_lifetime_ms > 0 ? mode + kTagLifetimeFlag : mode);
    if (operation.tag_lifetime_ms > 0) writer.WriteVarint(operation.tag_lifetime_ms);
    writer.WriteVarint(operation.revision ? 1 : 0);
    if (operation.revision) writer.WriteVarint(*operation.revision);
  }
  if (operation.type == Type::kSetFormatVersion) writer.WriteVarint(operation.format_version);
  if (operation.type == Type::kSetMessage) writer.WriteString(operation.message);
  if (operation.type == Type::kSetKeyList) writer.WriteString(operation.key_list);
  if (operation.type == Type::kExpireRevisions) {
    writer.WriteVarint(operation.expired_revisions.size());
    for (const uint64_t revision : operation.expired_revisions) writer.WriteVarint(revision);
  }
}

Operation ReadOperation(ByteReader& reader) {
  Operation operation = MakeOperation(ReadEnum(reader, Type::kSetFormatVersion));
  if (operation.type == Type::kSetFormatVersion) operation.format_version = reader.ReadVarint();
  if (operation.EditsTree()) operation.path = ReadTreePath(reader);
  if (operation.AddsContent()) operation.root_catalog = ReadObjectRef(reader);
  if (operation.type == Type::kCopy) operation.source_path = ReadTreePath(reader);
  if (HasTagField(operation.type)) operation.tag = reader.ReadString(kMaxNameBytes);
  if (HasRevisionFields(operation.type)) {
    uint64_t mode =
        reader.ReadVarint(operation.type == Type::kSetTag ? kMoveBackMode + kTagLifetimeFlag : 1);
    if (mode >= kTagLifetimeFlag) {
      mode -= kTagLifetimeFlag;
      operation.tag_lifetime_ms = reader.ReadVarint(kMaxTagLifetimeMs);
      if (operation.tag_lifetime_ms == 0) reader.Fail();
    }
    if (mode > kMoveBackMode) reader.Fail();
    operation.overwrite = mode != 0;
    operation.may_move_back = mode == kMoveBackMode;
    if (ReadBool(reader)) operation.revision = reader.ReadVarint();
  }
  if (operation.type == Type::kSetMessage) {
    operation.message = reader.ReadString(kMaxRevisionMessageBytes);
  }
  if (operation.type == Type::kSetKeyList) operation.key_list = reader.ReadString(kMaxKeyListBytes);
  if (operation.type == Type::kExpireRevisions) {
    operation.expired_revisions = ReadList(reader, kMaxExpiredRevisionCount,
                                           [](ByteReader& input) { return input.ReadVarint(); });
  }
  return operation;
}

std::string DescribeOperation(const Operation& operation) {
  const std::string path = FormatTreePath(operation.path);
  const std::string revision =
      operation.revision ? fmt::format(" revision {}", *operation.revision) : "";
  switch (operation.type) {
    case Type::kPut:
      return "publish " + path;
    case Type::kOverlay:
      return "overlay " + path;
    case Type::kMerge:
      return "transaction " + path;
    case Type::kRemove:
      return "remove " + path;
    case Type::kCopy:
      if (operation.source_path == operation.path) {
        return operation.revision ? fmt::format("roll back {} to{}", path, revision)
                                  : "replace " + path;
      }
      return fmt::format("copy {}{}{} to {}", FormatTreePath(operation.source_path),
                         revision.empty() ? "" : " of", revision, path);
    case Type::kSetTag:
      return fmt::format("tag{}{} {}", revision, revision.empty() ? "" : " as", operation.tag);
    case Type::kRemoveTag:
      return "remove tag " + operation.tag;
    case Type::kSetKeyList:
      return "change keys";
    case Type::kExpireRevisions:
      return fmt::format("expire {} revisions", operation.expired_revisions.size());
    case Type::kSetFormatVersion:
      return fmt::format("upgrade to format version {}", operation.format_version);
    case Type::kSetMessage:
      break;
  }
  return "";
}

}  // namespace

Operation Operation::MakePut(TreePath path, const ObjectRef& root_catalog) {
  Operation operation = MakeOperation(Type::kPut, std::move(path));
  operation.root_catalog = root_catalog;
  return operation;
}

Operation Operation::MakeOverlay(TreePath path, const ObjectRef& root_catalog) {
  Operation operation = MakePut(std::move(path), root_catalog);
  operation.type = Type::kOverlay;
  return operation;
}

Operation Operation::MakeMerge(TreePath path, const ObjectRef& root_catalog) {
  Operation operation = MakePut(std::move(path), root_catalog);
  operation.type = Type::kMerge;
  return operation;
}

Operation Operation::MakeRemove(TreePath path) {
  return MakeOperation(Type::kRemove, std::move(path));
}

Operation Operation::MakeCopy(TreePath source_path, TreePath path, std::optional<uint64_t> revision,
                              bool overwrite) {
  Operation operation = MakeOperation(Type::kCopy, std::move(path));
  operation.source_path = std::move(source_path);
  operation.revision = revision;
  operation.overwrite = overwrite;
  return operation;
}

Operation Operation::MakeSetTag(std::string tag, std::optional<uint64_t> revision, bool overwrite) {
  Operation operation = MakeOperation(Type::kSetTag);
  operation.tag = std::move(tag);
  operation.revision = revision;
  operation.overwrite = overwrite;
  return operation;
}

Operation Operation::MakeRemoveTag(std::string tag) {
  Operation operation = MakeOperation(Type::kRemoveTag);
  operation.tag = std::move(tag);
  return operation;
}

Operation Operation::MakeSetKeyList(std::string key_list) {
  Operation operation = MakeOperation(Type::kSetKeyList);
  operation.key_list = std::move(key_list);
  return operation;
}

Operation Operation::MakeExpireRevisions(std::vector<uint64_t> revisions) {
  Operation operation = MakeOperation(Type::kExpireRevisions);
  operation.expired_revisions = std::move(revisions);
  return operation;
}

Operation Operation::MakeSetMessage(std::string message) {
  Operation operation = MakeOperation(Type::kSetMessage);
  operation.message = std::move(message);
  return operation;
}

Operation Operation::MakeSetFormatVersion(uint64_t format_version) {
  Operation operation = MakeOperation(Type::kSetFormatVersion);
  operation.format_version = format_version;
  return operation;
}

bool IsReplacementMark(const Operation& operation) {
  return operation.type == Type::kCopy && !operation.revision &&
         operation.source_path == operation.path;
}

std::string DescribeChangeSet(const ChangeSet& change_set) {
  std::string unmarked_description;
  std::string description;
  for (const Operation& operation : change_set.operations) {
    if (operation.type == Type::kSetMessage) continue;
    const std::string item = (description.empty() ? "" : "; ") + DescribeOperation(operation);
    description += item;
    if (!IsReplacementMark(operation)) unmarked_description += item;
  }
  if (description.size() <= kMaxDescriptionBytes) return description;
  const std::string suffix = fmt::format(" #{:.32}...", ComputeHash(unmarked_description).ToHex());
  description.resize(kMaxDescriptionBytes - suffix.size());
  return description + suffix;
}

std::string EncodeChangeSet(const ChangeSet& change_set) {
  ByteWriter writer;
  writer.WriteVarint(change_set.base_revision);
  writer.WriteVarint(change_set.operations.size());
  for (const Operation& operation : change_set.operations) WriteOperation(writer, operation);
  return writer.TakeBytes();
}

StatusOr<ChangeSet> DecodeChangeSet(std::string_view bytes) {
  ByteReader reader(bytes);
  ChangeSet change_set;
  change_set.base_revision = reader.ReadVarint();
  change_set.operations = ReadList(reader, kMaxOperationCount, ReadOperation);
  if (change_set.operations.empty()) reader.Fail();
  return FinishDecoding(reader, std::move(change_set), "change set");
}

}  // namespace zenith
