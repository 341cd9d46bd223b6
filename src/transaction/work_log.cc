#include "transaction/work_log.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "format/wire_fields.h"

namespace zenith {
namespace {

enum class RecordType : uint8_t { kNode = 1, kLinks = 2, kTimedLinks = 3, kAttribute = 4 };

constexpr uint64_t kRootId = 2;
constexpr uint64_t kMaxLogBytes = 4 * kGiB;
constexpr std::array kPersistentFlags = {&WorkNode::has_own_mode, &WorkNode::has_own_uid,
                                         &WorkNode::has_own_mtime, &WorkNode::has_own_content};

uint64_t GetId(const WorkNode* node) { return node == nullptr ? 0 : node->id; }

void WriteTimestamp(ByteWriter& record, Timestamp time) {
  record.WriteVarint(time.nanoseconds);
  record.WriteSignedVarint(time.seconds);
}

Timestamp ReadTimestamp(ByteReader& record) {
  const auto nanoseconds = static_cast<uint32_t>(record.ReadVarint(UINT32_MAX));
  return {record.ReadSignedVarint(), nanoseconds};
}

void WriteLink(ByteWriter& record, const WorkNode& directory, const std::string& name,
               const WorkNode* child) {
  record.WriteVarint(directory.id);
  record.WriteVarint(GetId(child));
  record.WriteString(name);
}

std::string EncodeNode(const WorkNode& node) {
  ByteWriter record;
  record.WriteVarint(static_cast<uint8_t>(RecordType::kNode));
  record.WriteVarint(node.id);
  record.WriteVarint(GetId(node.base_parent));
  record.WriteString(node.base_name);
  for (const uint32_t field : {node.mode, node.uid, node.gid}) record.WriteVarint(field);
  WriteTimestamp(record, node.mtime);
  record.WriteString(node.symlink_target);
  for (const auto flag : kPersistentFlags) record.WriteVarint(node.*flag ? 1 : 0);
  for (const bool flag :
       {node.has_own_gid, node.is_incomplete || node.writer_count > 0, node.may_have_lost_group}) {
    record.WriteVarint(flag ? 1 : 0);
  }
  for (const Timestamp time : {node.ctime, node.atime}) WriteTimestamp(record, time);
  if (node.was_hard_linked) record.WriteVarint(1);
  return record.TakeBytes();
}

std::string EncodeAttribute(const WorkNode& node, const std::string& name,
                            const std::optional<std::string>& value) {
  ByteWriter record;
  record.WriteVarint(static_cast<uint8_t>(RecordType::kAttribute));
  record.WriteVarint(node.id);
  record.WriteString(name);
  if (value) record.WriteString(*value);
  return record.TakeBytes();
}

}  // namespace

void LinkChild(WorkNode& directory, const std::string& name, WorkNode* child,
               std::optional<Timestamp> time) {
  if (WorkNode* base_child = directory.FindBaseChild(name)) {
    directory.displaced_children[name] = base_child;
  }
  WorkNode* previous = std::exchange(directory.children[name], child);
  if (previous != nullptr) --previous->link_count;
  if (child != nullptr) ++child->link_count;
  if (!time) return;
  directory.mtime = *time;
  directory.has_own_mtime = true;
  for (WorkNode* node : {&directory, previous, child}) {
    if (node != nullptr) node->ctime = *time;
  }
}

WorkNode* WorkNode::FindBaseChild(const std::string& name) const {
  for (const auto* candidates : {&displaced_children, &children}) {
    const auto found = candidates->find(name);
    WorkNode* child = found == candidates->end() ? nullptr : found->second;
    if (child != nullptr && child->base_parent == this && child->base_name == name) return child;
  }
  return nullptr;
}

WorkLog::WorkLog(std::string directory, std::unique_ptr<File> file)
    : directory_(std::move(directory)), file_(std::move(file)) {
  nodes_[kRootId] = {.id = kRootId, .mode = S_IFDIR, .link_count = 1};
}

StatusOr<std::unique_ptr<WorkLog>> WorkLog::Open(const std::string& directory,
                                                 const std::string& file_name) {
  FileSystem& file_system = GetRealFileSystem();
  const std::string path = directory + '/' + file_name;
  ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(directory + "/content"));
  ZENITH_ASSIGN_OR_RETURN(auto file, file_system.OpenFile(path, OpenMode::kReadWrite));
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(file_system, path, kMaxLogBytes));
  std::unique_ptr<WorkLog> log(new WorkLog(directory, std::move(file)));
  for (ByteReader reader(bytes);; log->file_bytes_ = bytes.size() - reader.remaining_size()) {
    const std::string_view record = reader.ReadString();
    if (reader.failed()) break;  // The end, or a record that was not written completely.
    if (!log->ReplayRecord(ByteReader(record))) {
      return DataLossError("{} is corrupt at offset {}", Quote(path), log->file_bytes_);
    }
  }
  if (ftruncate(log->file_->descriptor(), static_cast<off_t>(log->file_bytes_)) != 0) {
    return ErrnoError(errno, Quote(path));
  }
  return log;
}

bool WorkLog::HasBaseEntry(const WorkNode& node) const {
  return node.base_parent != nullptr || node.id == nodes_.begin()->first;
}

std::string WorkLog::GetContentPath(const WorkNode& node) const {
  return fmt::format("{}/content/{}", directory_, node.id);
}

WorkNode& WorkLog::AddNode() {
  const uint64_t id = nodes_.rbegin()->first + 1;
  return nodes_.emplace_hint(nodes_.end(), id, WorkNode{.id = id})->second;
}

Status WorkLog::SaveNode(WorkNode& node) {
  std::vector<WorkNode*> pending_nodes = {&node};
  for (WorkNode* parent = node.base_parent; parent != nullptr && !parent->is_logged;
       parent = parent->base_parent) {
    pending_nodes.push_back(parent);
  }
  for (; !pending_nodes.empty(); pending_nodes.pop_back()) {
    ZENITH_RETURN_IF_ERROR(AppendRecord(EncodeNode(*pending_nodes.back())));
    pending_nodes.back()->is_logged = true;
  }
  return OkStatus();
}

Status WorkLog::SetAttribute(WorkNode& node, const std::string& name,
                             std::optional<std::string> value) {
  ZENITH_RETURN_IF_ERROR(SaveNode(node));
  ZENITH_RETURN_IF_ERROR(AppendRecord(EncodeAttribute(node, name, value)));
  node.attribute_changes[name] = std::move(value);
  return OkStatus();
}

Status WorkLog::SetLinks(std::initializer_list<Link> links, Timestamp time) {
  ByteWriter record;
  record.WriteVarint(static_cast<uint8_t>(RecordType::kTimedLinks));
  WriteTimestamp(record, time);
  for (const auto& [name, child] : links) {
    // The displaced base child tells a rebase which entries the transaction has seen.
    for (WorkNode* node : {&name.directory, child, name.directory.FindBaseChild(name.name)}) {
      if (node != nullptr && !node->is_logged) ZENITH_RETURN_IF_ERROR(SaveNode(*node));
    }
    WriteLink(record, name.directory, name.name, child);
  }
  ZENITH_RETURN_IF_ERROR(AppendRecord(record.bytes()));
  for (const auto& [name, child] : links) LinkChild(name.directory, name.name, child, time);
  return OkStatus();
}

Status WorkLog::WriteSnapshot(const std::string& file_name) const {
  ByteWriter frames;
  ByteWriter links;
  links.WriteVarint(static_cast<uint8_t>(RecordType::kLinks));
  for (const auto& [id, node] : nodes_) {
    frames.WriteString(EncodeNode(node));
    for (const auto& [name, value] : node.attribute_changes) {
      frames.WriteString(EncodeAttribute(node, name, value));
    }
    for (const auto& [name, child] : node.children) WriteLink(links, node, name, child);
  }
  frames.WriteString(links.bytes());
  return WriteFileDurably(GetRealFileSystem(), directory_ + '/' + file_name, frames.bytes());
}

Status WorkLog::AppendRecord(std::string_view record) {
  ByteWriter frame;
  frame.WriteString(record);
  if (file_bytes_ + frame.bytes().size() > kMaxLogBytes) {
    return ResourceExhaustedError("the log of the transaction has reached its limit of {}",
                                  FormatByteSize(kMaxLogBytes));
  }
  Status status = file_->WriteAt(file_bytes_, frame.bytes());
  if (status.ok()) {
    file_bytes_ += frame.bytes().size();
  } else {
    std::ignore = ftruncate(file_->descriptor(), static_cast<off_t>(file_bytes_));
  }
  return status;
}

WorkNode* WorkLog::ReadNodeReference(ByteReader& record) {
  const uint64_t id = record.ReadVarint();
  if (const auto found = nodes_.find(id); found != nodes_.end()) return &found->second;
  if (id != 0) record.Fail();
  return nullptr;
}

bool WorkLog::ReplayRecord(ByteReader record) {
  const RecordType type = ReadEnum(record, RecordType::kAttribute);
  if (type == RecordType::kAttribute) {
    WorkNode* node = ReadNodeReference(record);
    const std::string name(record.ReadString());
    if (node == nullptr || !IsUserAttribute(name)) return false;
    std::optional<std::string>& value = node->attribute_changes[name] = std::nullopt;
    if (record.remaining_size() > 0) value = record.ReadString();
    return record.IsFullyConsumed();
  }
  if (type > RecordType::kNode) {
    std::optional<Timestamp> time;
    if (type == RecordType::kTimedLinks) time = ReadTimestamp(record);
    std::vector<WorkNode*> linked_nodes;
    while (!record.IsFullyConsumed()) {
      WorkNode* directory = ReadNodeReference(record);
      WorkNode* child = ReadNodeReference(record);
      const std::string name(record.ReadString());
      if (directory == nullptr || !IsValidName(name)) return false;
      WorkNode* base_child = directory->FindBaseChild(name);
      if (time && base_child != nullptr && directory->children[name] == base_child) {
        base_child->removal_id = nodes_.rbegin()->first;
      }
      LinkChild(*directory, name, child, time);
      if (child != nullptr) linked_nodes.push_back(child);
    }
    for (WorkNode* node : linked_nodes) node->was_hard_linked |= node->link_count > 1;
    return true;
  }
  const uint64_t id = record.ReadVarint(INT64_MAX);
  WorkNode* base_parent = ReadNodeReference(record);
  if (id < kRootId || id <= GetId(base_parent)) return false;
  WorkNode& node = nodes_[id];
  node.id = id;
  node.base_parent = base_parent;
  node.base_name = record.ReadString();
  for (uint32_t* field : {&node.mode, &node.uid, &node.gid}) *field = record.ReadVarint(UINT32_MAX);
  node.mtime = ReadTimestamp(record);
  node.symlink_target = record.ReadString();
  for (const auto flag : kPersistentFlags) node.*flag = ReadBool(record);
  node.has_own_gid = node.has_own_uid;
  if (record.remaining_size() > 0) {  // A record of format 1 ends here.
    for (bool* flag : {&node.has_own_gid, &node.is_incomplete, &node.may_have_lost_group}) {
      *flag = ReadBool(record);
    }
    for (Timestamp* time : {&node.ctime, &node.atime}) *time = ReadTimestamp(record);
  }
  if (record.remaining_size() > 0) node.was_hard_linked = ReadBool(record);
  node.is_logged = true;
  // A base entry stays at its name until a link record says otherwise.
  if (base_parent != nullptr && !base_parent->children.contains(node.base_name)) {
    LinkChild(*base_parent, node.base_name, &node);
  }
  return record.IsFullyConsumed() && (base_parent == nullptr || IsValidName(node.base_name));
}

ExtendedAttributes ApplyAttributeChanges(const WorkNode& node, ExtendedAttributes attributes) {
  for (const auto& [name, value] : node.attribute_changes) {
    attributes.erase(name);
    if (value) attributes.emplace(name, *value);
  }
  return attributes;
}

bool IsPrivateToGroup(const WorkNode& node) {
  return (node.mode & (S_IRGRP | S_IROTH)) == S_IRGRP ||
         (node.mode & (S_IXGRP | S_IXOTH)) == S_IXGRP;
}

TreePath GetBasePath(const WorkNode& node) {
  TreePath path;
  for (const WorkNode* level = &node; level->base_parent != nullptr; level = level->base_parent) {
    path.push_back(level->base_name);
  }
  std::ranges::reverse(path);
  return path;
}

}  // namespace zenith
