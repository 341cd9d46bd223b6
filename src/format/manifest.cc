#include "format/manifest.h"

#include "format/entry_metadata.h"
#include "format/path.h"
#include "format/signed_text.h"

namespace zenith {
namespace {

constexpr std::string_view kKind = "zenith-manifest";

}  // namespace

Status ValidateRepositoryName(std::string_view name) {
  if (IsValidName(name) && PercentEncode(name) == name && name.find('~') == std::string::npos) {
    return OkStatus();
  }
  return InvalidArgumentError(
      "invalid repository name {}: expected 1 to 255 letters, digits, '.', '_' or '-'",
      Quote(name));
}

std::string EncodeManifest(const Manifest& manifest, const PrivateKey& signing_key) {
  SignedTextWriter writer(kKind, manifest.format_version);
  writer.AddLine("name {}", manifest.repository_name);
  writer.AddLine("revision {}", manifest.revision);
  writer.AddObjectRef("root", manifest.root);
  writer.AddLine("published {}", manifest.publish_unix_seconds);
  writer.AddLine("lifetime {}", manifest.lifetime_seconds);
  writer.AddObjectRef("key-list", manifest.key_list);
  writer.AddLine("key-list-number {}", manifest.key_list_number);
  writer.AddObjectRef("revision-index", manifest.revision_index);
  if (manifest.purge_revision != 0) {
    writer.AddLine("purge-revision {}", manifest.purge_revision);
    writer.AddObjectRef("purge-list", manifest.purge_list);
  }
  return writer.Sign({&signing_key});
}

StatusOr<Manifest> DecodeManifest(std::string_view bytes) {
  ZENITH_ASSIGN_OR_RETURN(
      auto reader, SignedTextReader::Parse(bytes, kKind, kNewestFormatVersion, kMaxManifestBytes));
  Manifest manifest{.repository_name = std::string(reader.GetLine("name", 1)[0]),
                    .revision = reader.GetNumber("revision"),
                    .root = reader.GetObjectRef("root"),
                    .publish_unix_seconds = static_cast<int64_t>(reader.GetNumber("published")),
                    .lifetime_seconds = reader.GetNumber("lifetime"),
                    .key_list = reader.GetObjectRef("key-list"),
                    .key_list_number = reader.GetNumber("key-list-number"),
                    .revision_index = reader.GetObjectRef("revision-index"),
                    .signing_key = reader.signers().front(),
                    .format_version = reader.version()};
  if (reader.HasKey("purge-revision")) {
    manifest.purge_revision = reader.GetNumber("purge-revision");
    manifest.purge_list = reader.GetObjectRef("purge-list");
  }
  reader.RecordError(ValidateRepositoryName(manifest.repository_name));
  if (manifest.lifetime_seconds == 0 || manifest.lifetime_seconds > kMaxLifetimeSeconds) {
    reader.RecordError(DataLossError("lifetime {} is out of range", manifest.lifetime_seconds));
  }
  if (reader.signers().size() != 1) reader.RecordError(DataLossError("expected one signature"));
  ZENITH_RETURN_IF_ERROR(reader.status());
  return manifest;
}

}  // namespace zenith
