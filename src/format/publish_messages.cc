#include "format/publish_messages.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>

#include "format/manifest.h"
#include "format/publish_request.h"
#include "format/wire_fields.h"

namespace zenith {

Status ValidatePublishId(std::string_view publish_id) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (publish_id.empty() || publish_id.size() > kMaxPublishIdBytes ||
      !std::ranges::all_of(publish_id, is_allowed)) {
    return InvalidArgumentError("publish id {} must be 1 to {} characters of [A-Za-z0-9._-]",
                                Quote(publish_id), kMaxPublishIdBytes);
  }
  return OkStatus();
}

std::string EncodeMessage(const BeginMessage& message) {
  ByteWriter writer;
  writer.WriteString(message.publish_id);
  writer.WriteVarint(message.dry_run ? 1 : 0);
  writer.WriteVarint(message.paths.size());
  for (const TreePath& path : message.paths) WriteTreePath(writer, path);
  return writer.TakeBytes();
}

StatusOr<BeginMessage> DecodeBeginMessage(std::string_view bytes) {
  ByteReader reader(bytes);
  BeginMessage message;
  message.publish_id = reader.ReadString(kMaxPublishIdBytes);
  message.dry_run = ReadBool(reader);
  message.paths = ReadList(reader, kMaxOperationCount, ReadTreePath);
  if (!ValidatePublishId(message.publish_id).ok()) reader.Fail();
  return FinishDecoding(reader, std::move(message), "begin message");
}

std::string EncodeMessage(const BeginReply& message) {
  ByteWriter writer;
  writer.WriteBytes(message.session_id);
  writer.WriteString(message.manifest);
  return writer.TakeBytes();
}

StatusOr<BeginReply> DecodeBeginReply(std::string_view bytes) {
  ByteReader reader(bytes);
  BeginReply message;
  message.session_id = reader.ReadBytes(kSessionIdBytes);
  message.manifest = reader.ReadString(kMaxManifestBytes);
  return FinishDecoding(reader, std::move(message), "begin reply");
}

std::string EncodeMessage(const QueryMessage& message) {
  ByteWriter writer;
  writer.WriteVarint(message.content_hashes.size());
  for (const Hash& hash : message.content_hashes) writer.WriteHash(hash);
  writer.WriteVarint(message.objects.size());
  for (const ObjectRef& object : message.objects) WriteObjectRef(writer, object);
  return writer.TakeBytes();
}

StatusOr<QueryMessage> DecodeQueryMessage(std::string_view bytes) {
  ByteReader reader(bytes);
  QueryMessage message;
  message.content_hashes =
      ReadList(reader, kMaxQueryCount, [](ByteReader& input) { return input.ReadHash(); });
  message.objects = ReadList(reader, kMaxQueryCount - message.content_hashes.size(), ReadObjectRef);
  return FinishDecoding(reader, std::move(message), "query");
}

// Neighbouring files share blocks, so each block is sent once, at its first use, and by its index
// after that.
std::string EncodeMessage(const QueryReply& message) {
  ByteWriter writer;
  std::map<BlockRef, size_t> block_indexes;
  writer.WriteVarint(message.copies.size());
  for (const std::vector<Extent>& copies : message.copies) {
    writer.WriteVarint(copies.size());
    for (const Extent& extent : copies) {
      ZENITH_CHECK(extent.block.has_value());
      const auto [known, is_new] = block_indexes.try_emplace(*extent.block, block_indexes.size());
      writer.WriteVarint(known->second);
      if (is_new) WriteBlockRef(writer, *extent.block);
      writer.WriteVarint(extent.block_offset);
      writer.WriteVarint(extent.length);
    }
  }
  writer.WriteVarint(message.has_object.size());
  for (const bool has_object : message.has_object) writer.WriteVarint(has_object ? 1 : 0);
  return writer.TakeBytes();
}

StatusOr<QueryReply> DecodeQueryReply(std::string_view bytes) {
  std::vector<BlockRef> blocks;
  const auto read_extent = [&blocks](ByteReader& input) {
    const size_t block_index = input.ReadVarint(blocks.size());
    if (block_index == blocks.size()) blocks.push_back(ReadBlockRef(input));
    return ReadExtentInBlock(input, blocks[block_index]);
  };
  ByteReader reader(bytes);
  QueryReply message;
  message.copies = ReadList(reader, kMaxQueryCount, [&](ByteReader& input) {
    return ReadList(input, kMaxCopyCount, read_extent);
  });
  message.has_object = ReadList(reader, kMaxQueryCount, ReadBool);
  return FinishDecoding(reader, std::move(message), "query reply");
}

std::string EncodeMessage(const CommitReply& message) {
  ByteWriter writer;
  writer.WriteVarint(static_cast<uint8_t>(message.state));
  writer.WriteVarint(message.revision);
  writer.WriteVarint(message.tree_changed ? 1 : 0);
  writer.WriteVarint(message.already_applied ? 1 : 0);
  return writer.TakeBytes();
}

StatusOr<CommitReply> DecodeCommitReply(std::string_view bytes) {
  ByteReader reader(bytes);
  CommitReply message;
  message.state = ReadEnum(reader, CommitReply::State::kConfirmed);
  message.revision = reader.ReadVarint();
  message.tree_changed = ReadBool(reader);
  message.already_applied = ReadBool(reader);
  return FinishDecoding(reader, message, "commit reply");
}

std::string EncodeMessage(const CollectReply& message) {
  ByteWriter writer;
  writer.WriteVarint(message.finished ? 1 : 0);
  writer.WriteString(message.report);
  return writer.TakeBytes();
}

StatusOr<CollectReply> DecodeCollectReply(std::string_view bytes) {
  ByteReader reader(bytes);
  CollectReply message;
  message.finished = ReadBool(reader);
  message.report = reader.ReadString(bytes.size());
  return FinishDecoding(reader, std::move(message), "garbage collection reply");
}

std::string EncodeMessage(const DeleteTracesMessage& message) {
  ByteWriter writer;
  WriteTreePath(writer, message.path);
  writer.WriteString(message.digest);
  return writer.TakeBytes();
}

StatusOr<DeleteTracesMessage> DecodeDeleteTracesMessage(std::string_view bytes) {
  ByteReader reader(bytes);
  DeleteTracesMessage message{ReadTreePath(reader)};
  message.digest = reader.ReadString(2 * sizeof(Hash));
  return FinishDecoding(reader, std::move(message), "request to delete traces");
}

std::string EncodeMessage(const DeleteTracesReply& message) {
  ByteWriter writer;
  writer.WriteVarint(message.trace_count);
  return writer.TakeBytes();
}

StatusOr<DeleteTracesReply> DecodeDeleteTracesReply(std::string_view bytes) {
  ByteReader reader(bytes);
  const DeleteTracesReply message{reader.ReadVarint()};
  return FinishDecoding(reader, message, "reply to the deletion of traces");
}

}  // namespace zenith
