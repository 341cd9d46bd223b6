#include "origin/traces/learner_state.h"

#include "format/wire_fields.h"
#include "trace/service/state_file.h"

namespace zenith {
namespace {

constexpr std::string_view kMagic = "ZTL1";

TraceRecord ReadRecord(ByteReader& reader) {
  TraceRecord record{.id = reader.ReadVarint()};
  record.attributes.report_count = reader.ReadVarint(UINT32_MAX);
  record.attributes.last_report_unix_seconds = reader.ReadSignedVarint();
  record.attributes.is_exact = ReadBool(reader);
  record.is_inherited = ReadBool(reader);
  return record;
}

}  // namespace

std::string EncodeLearnerState(const LearnerState& state) {
  ByteWriter writer;
  WriteObjectRef(writer, state.root);
  writer.WriteVarint(state.releases.size());
  for (const auto& [path, release] : state.releases) {
    writer.WriteString(path);
    WriteObjectRef(writer, release.bundle);
    writer.WriteSignedVarint(release.removal_unix_seconds);
    writer.WriteVarint(release.records.size());
    for (const auto& [id, attributes, is_inherited] : release.records) {
      writer.WriteVarint(id);
      writer.WriteVarint(attributes.report_count);
      writer.WriteSignedVarint(attributes.last_report_unix_seconds);
      writer.WriteVarint(attributes.is_exact ? 1 : 0);
      writer.WriteVarint(is_inherited ? 1 : 0);
    }
  }
  writer.WriteVarint(state.new_directories.size());
  for (const auto& [path, revision] : state.new_directories) {
    writer.WriteString(path);
    writer.WriteVarint(revision);
  }
  return EncodeStateFile(kMagic, writer.bytes());
}

StatusOr<LearnerState> DecodeLearnerState(std::string_view bytes) {
  ZENITH_ASSIGN_OR_RETURN(const std::string_view content, DecodeStateFile(kMagic, bytes));
  ByteReader reader(content);
  LearnerState state{.root = ReadObjectRef(reader)};
  for (uint64_t count = reader.ReadVarint(); count > 0 && !reader.failed(); --count) {
    LearnerState::Release& release = state.releases[std::string(reader.ReadString())];
    release.bundle = ReadObjectRef(reader);
    release.removal_unix_seconds = reader.ReadSignedVarint();
    release.records = ReadList(reader, kMaxTracesPerSet, ReadRecord);
  }
  for (uint64_t count = reader.ReadVarint(); count > 0 && !reader.failed(); --count) {
    const std::string path(reader.ReadString());
    state.new_directories[path] = reader.ReadVarint();
  }
  return FinishDecoding(reader, std::move(state), "state of the traces");
}

}  // namespace zenith
