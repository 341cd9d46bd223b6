#include "format/signed_text.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr size_t kMaxSignatureCount = 2;
constexpr size_t kMaxQuotedBytes = 80;

}  // namespace

std::string SignedTextWriter::Sign(const std::vector<const PrivateKey*>& keys) const {
  std::string text = body_;
  for (const PrivateKey* key : keys) {
    text +=
        fmt::format("signature {} {}\n", key->public_key().ToHex(), EncodeHex(key->Sign(body_)));
  }
  return text;
}

StatusOr<SignedTextReader> SignedTextReader::Parse(std::string_view bytes, std::string_view kind,
                                                   uint64_t max_version, uint64_t max_bytes) {
  const std::string_view header = bytes.substr(0, std::min(bytes.find('\n'), kMaxQuotedBytes));
  const Values header_fields = SplitText(header, ' ');
  if (header_fields.size() != 2 || header_fields[0] != kind || !ParseUint64(header_fields[1])) {
    return DataLossError("expected a {}, found {}", kind, Quote(header));
  }
  const uint64_t version = ParseUint64(header_fields[1]).value_or(0);
  if (version == 0 || version > max_version) {
    return UnimplementedError(
        "{} version {} is not supported; this program reads versions up to {}", kind, version,
        max_version);
  }
  if (bytes.size() > max_bytes) return DataLossError("{} exceeds {} bytes", kind, max_bytes);
  const size_t body_end = bytes.find("\nsignature ");
  if (body_end == std::string_view::npos || !bytes.ends_with('\n')) {
    return DataLossError("{} is truncated or has no signature", kind);
  }
  SignedTextReader reader;
  reader.kind_ = kind;
  reader.version_ = version;
  for (const std::string_view line : SplitText(bytes.substr(0, bytes.size() - 1), '\n')) {
    ZENITH_RETURN_IF_ERROR(AddContext(reader.ParseLine(line, bytes.substr(0, body_end + 1)), kind));
  }
  return reader;
}

Status SignedTextReader::ParseLine(std::string_view line, std::string_view signed_bytes) {
  const Values fields = SplitText(line, ' ');
  if (!line.starts_with("signature ") && signers_.empty()) {
    lines_.emplace(fields[0], Values(fields.begin() + 1, fields.end()));
    return OkStatus();
  }
  if (fields.size() != 3 || fields[0] != "signature" || signers_.size() == kMaxSignatureCount) {
    return DataLossError("unexpected line {}", Quote(line.substr(0, kMaxQuotedBytes)));
  }
  const StatusOr<PublicKey> key = PublicKey::FromHex(fields[1]);
  if (!key.ok() || !key->Verify(signed_bytes, DecodeHex(fields[2]).value_or(""))) {
    return DataLossError("the signature does not match the content");
  }
  signers_.push_back(*key);
  return OkStatus();
}

std::vector<SignedTextReader::Values> SignedTextReader::GetLines(std::string_view key,
                                                                 size_t value_count) {
  std::vector<Values> lines;
  for (auto [line, end] = lines_.equal_range(key); line != end; ++line) {
    if (line->second.size() >= value_count) {
      lines.push_back(line->second);
    } else {
      RecordError(DataLossError("{} needs {} values", key, value_count));
    }
  }
  return lines;
}

SignedTextReader::Values SignedTextReader::GetLine(std::string_view key, size_t value_count) {
  const std::vector<Values> lines = GetLines(key, value_count);
  if (lines.size() == 1) return lines.front();
  RecordError(DataLossError("{} appears {} times, expected once", key, lines.size()));
  return Values(value_count);
}

ObjectRef SignedTextReader::GetObjectRef(std::string_view key) {
  const Values values = GetLine(key, 2);
  const StatusOr<Hash> hash = Hash::FromHex(values[0]);
  RecordError(hash.status());
  const uint64_t size = ParseNumber(values[1]);
  if (size == 0 || size > kMaxObjectBytes) RecordError(DataLossError("{} has size {}", key, size));
  return {hash.value_or(Hash()), size};
}

uint64_t SignedTextReader::ParseNumber(std::string_view value) {
  const std::optional<uint64_t> number = ParseUint64(value);
  if (number && *number <= INT64_MAX) return *number;
  RecordError(DataLossError("invalid number {}", Quote(value.substr(0, kMaxQuotedBytes))));
  return 0;
}

PublicKey SignedTextReader::ParsePublicKey(std::string_view value) {
  const StatusOr<PublicKey> key = PublicKey::FromHex(value);
  RecordError(key.status());
  return key.value_or(PublicKey());
}

std::string SignedTextReader::ParsePercentEncoded(std::string_view value) {
  std::string bytes = PercentDecode(value).value_or("");
  if (bytes.empty()) {
    RecordError(DataLossError("invalid value {}", Quote(value.substr(0, kMaxQuotedBytes))));
  }
  return bytes;
}

void SignedTextReader::RecordError(const Status& error) {
  if (!error.ok()) status_.Update(DataLossError("{}: {}", kind_, error));
}

}  // namespace zenith
