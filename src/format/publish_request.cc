#include "format/publish_request.h"

#include <algorithm>

#include "base/text.h"
#include "format/wire_fields.h"

namespace zenith {
namespace {

// Also keeps a request's signature from being valid for any other format.
constexpr std::string_view kMagic = "zenith-publish\n";
constexpr uint64_t kProtocolVersion = 1;
constexpr size_t kTypeOffset = kMagic.size() + 1 + kKeySize;

UploadObject ReadUploadObject(ByteReader& reader) {
  return {ReadEnum(reader, UploadObject::Kind::kExtentPage), ReadObjectRef(reader), {}};
}

std::string MakeSignedResponseText(const Hash& request_hash, std::string_view checksum) {
  return fmt::format("zenith-publish-response\n{}\n{}", request_hash.ToHex(), checksum);
}

}  // namespace

std::string EncodePublishRequest(const PublishRequest& request, const PrivateKey& key) {
  ZENITH_CHECK(request.session_id.size() == kSessionIdBytes);
  ByteWriter writer;
  writer.WriteBytes(kMagic);
  writer.WriteVarint(kProtocolVersion);
  writer.WriteBytes(DecodeHex(key.public_key().ToHex()).value_or(""));
  writer.WriteVarint(static_cast<uint8_t>(request.type));
  writer.WriteBytes(request.session_id);
  writer.WriteVarint(request.sequence_number);
  writer.WriteString(request.message);
  writer.WriteVarint(request.objects.size());
  size_t object_bytes = 0;
  for (const UploadObject& object : request.objects) {
    writer.WriteVarint(static_cast<uint8_t>(object.kind));
    WriteObjectRef(writer, object.ref);
    object_bytes += object.bytes.size();
  }
  writer.WriteBytes(key.Sign(writer.bytes()));

  std::string bytes = writer.TakeBytes();
  bytes.reserve(bytes.size() + object_bytes);
  for (const UploadObject& object : request.objects) bytes += object.bytes;
  return bytes;
}

StatusOr<SignedPublishRequest> DecodePublishRequest(std::string_view bytes) {
  ByteReader reader(bytes);
  if (reader.ReadBytes(kMagic.size()) != kMagic) {
    return UnauthenticatedError("the body is not a signed publish request");
  }
  if (const uint64_t version = reader.ReadVarint(); version > kProtocolVersion) {
    return UnimplementedError("publish protocol version {} is newer than this origin's version {}",
                              version, kProtocolVersion);
  }
  const std::string_view signer_bytes = reader.ReadBytes(kKeySize);
  PublishRequest request;
  request.type = ReadEnum(reader, PublishRequest::Type::kFindLinks);
  request.session_id = reader.ReadBytes(kSessionIdBytes);
  request.sequence_number = reader.ReadVarint();
  const bool is_purge = request.type == PublishRequest::Type::kPurge;
  request.message = reader.ReadString(is_purge ? kMaxPurgeMessageBytes : kMaxPublishMessageBytes);
  request.objects = ReadList(reader, kMaxUploadObjectCount, ReadUploadObject);
  const std::string_view signed_bytes = bytes.substr(0, bytes.size() - reader.remaining_size());
  const std::string_view signature = reader.ReadBytes(kSignatureSize);
  for (UploadObject& object : request.objects) object.bytes = reader.ReadBytes(object.ref.size);
  ZENITH_ASSIGN_OR_RETURN(request, FinishDecoding(reader, std::move(request), "publish request"));

  ZENITH_ASSIGN_OR_RETURN(PublicKey signer, PublicKey::FromHex(EncodeHex(signer_bytes)));
  if (!signer.Verify(signed_bytes, signature)) {
    return UnauthenticatedError("the signature of the request does not match key {}",
                                signer.ToHex());
  }
  return SignedPublishRequest{std::move(signer), std::move(request)};
}

std::string ComputeResponseChecksum(std::string_view request_bytes, StatusCode code,
                                    std::string_view response_body) {
  ByteWriter prefix;
  prefix.WriteString(request_bytes.substr(0, kRequestIdentityBytes));
  prefix.WriteVarint(static_cast<uint64_t>(code));
  Hasher hasher;
  hasher.Update(prefix.bytes());
  hasher.Update(response_body);
  return hasher.Finish().ToHex();
}

Hash ComputeRequestHash(std::string_view request_bytes) {
  const bool is_upload =
      request_bytes.size() > kTypeOffset &&
      request_bytes[kTypeOffset] == static_cast<char>(PublishRequest::Type::kUpload);
  return ComputeHash(is_upload ? request_bytes.substr(0, kRequestIdentityBytes) : request_bytes);
}

std::string SignResponse(const Hash& request_hash, std::string_view checksum,
                         std::span<const PrivateKey> keys) {
  const std::string text = MakeSignedResponseText(request_hash, checksum);
  std::string header;
  for (const PrivateKey& key : keys.first(std::min(keys.size(), kMaxResponseSignatureCount))) {
    header += (header.empty() ? "" : ",") + EncodeHex(key.Sign(text));
  }
  return header;
}

bool ResponseSignatures::IsSignedByAny(std::span<const PublicKey> keys) const {
  const std::string text = MakeSignedResponseText(request_hash, checksum);
  const std::vector<std::string_view> fields = SplitText(header, ',');
  if (fields.size() > kMaxResponseSignatureCount) return false;
  return std::ranges::any_of(fields, [&](std::string_view field) {
    const std::string signature = DecodeHex(field).value_or("");
    return std::ranges::any_of(keys, [&](const auto& key) { return key.Verify(text, signature); });
  });
}

}  // namespace zenith
