#include "origin/purge/purge_messages.h"

#include "format/wire_fields.h"
#include "replication/json_decoding.h"

namespace zenith {

std::string EncodePurgeRequest(const PurgeRequest& request) {
  ByteWriter writer;
  writer.WriteVarint(request.dry_run ? 1 : 0);
  writer.WriteVarint(request.content_hashes.size());
  for (const Hash& hash : request.content_hashes) writer.WriteHash(hash);
  writer.WriteVarint(request.fingerprints.hashes().size());
  for (const auto& [length, hashes] : request.fingerprints.hashes()) {
    writer.WriteVarint(length);
    writer.WriteVarint(hashes.size());
    for (const uint64_t hash : hashes) writer.WriteVarint(hash);
  }
  return std::string(writer.bytes());
}

StatusOr<PurgeRequest> DecodePurgeRequest(std::string_view bytes) {
  constexpr uint64_t kMaxLengthCount = std::bit_width(kFingerprintBytes);
  ByteReader reader(bytes);
  PurgeRequest request{.dry_run = ReadBool(reader)};
  const auto content_hashes =
      ReadList(reader, kMaxPurgedContentCount, [](ByteReader& input) { return input.ReadHash(); });
  request.content_hashes.insert(content_hashes.begin(), content_hashes.end());
  for (uint64_t count = reader.ReadVarint(kMaxLengthCount); count > 0; --count) {
    const uint64_t length = reader.ReadVarint(kFingerprintBytes);
    if (length == 0) reader.Fail();
    const auto hashes = ReadList(reader, kMaxFingerprintCount,
                                 [](ByteReader& input) { return input.ReadVarint(); });
    for (const uint64_t hash : hashes) request.fingerprints.AddHash(length, hash);
  }
  return FinishDecoding(reader, std::move(request), "purge request");
}

std::string EncodePurgeReport(const PurgeReport& report) {
  return SerializeJson({{"revisions", report.revisions},
                        {"tags", report.tags},
                        {"paths", report.paths},
                        {"sharing_files", report.sharing_paths},
                        {"sharing_files_truncated", report.has_more_sharing_paths},
                        {"packs", report.pack_count},
                        {"origin_revision", report.origin_revision}});
}

StatusOr<PurgeReport> DecodePurgeReport(std::string_view text) {
  return DecodeJson<PurgeReport>("purge report", text, [](const nlohmann::json& value) {
    PurgeReport report{.pack_count = DecodeNumber(value.at("packs")),
                       .origin_revision = DecodeNumber(value.at("origin_revision"))};
    value.at("revisions").get_to(report.revisions);
    value.at("tags").get_to(report.tags);
    value.at("paths").get_to(report.paths);
    value.at("sharing_files").get_to(report.sharing_paths);
    // An origin up to 0.5.0 does not say so.
    report.has_more_sharing_paths = value.value(
        "sharing_files_truncated", report.sharing_paths.size() >= kMaxReportedPathCount);
    return report;
  });
}

}  // namespace zenith
