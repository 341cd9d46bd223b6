#include "publish/archive_headers.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/text.h"
#include "publish/archive_input.h"

namespace zenith {
namespace {

using Records = std::map<std::string, std::string>;

constexpr size_t kSizeOffset = 124;
constexpr size_t kSizeBytes = 12;
constexpr size_t kTypeOffset = 156;
// Pax records, GNU long names, Solaris ACLs and a volume label precede the member's own header.
constexpr std::string_view kExtensionTypes = "gxXLKAV";
constexpr char kContinuationType = 'M';

uint64_t ReadSize(std::string_view block) {
  std::string_view field = block.substr(kSizeOffset, kSizeBytes);
  field.remove_prefix(std::min(field.find_first_not_of(' '), field.size()));
  uint64_t size = 0;
  std::from_chars(field.begin(), field.end(), size, 8);
  return size;
}

// Each record is "LENGTH KEYWORD=VALUE\n".
Status ParseRecords(std::string_view text, Records& records) {
  while (!text.empty() && text.front() != '\0') {
    const size_t space = text.find(' ');
    const uint64_t length = ParseUint64(text.substr(0, space)).value_or(0);
    const size_t separator = text.substr(0, length).find('=', space);
    if (length > text.size() || separator == std::string_view::npos || text[length - 1] != '\n') {
      return MakeCorruptArchiveError("a pax record is malformed");
    }
    records[std::string(text.substr(space + 1, separator - space - 1))] =
        text.substr(separator + 1, length - separator - 2);
    text.remove_prefix(length);
  }
  return OkStatus();
}

Status MakeContinuationError() {
  return InvalidArgumentError(
      "it is a later volume of a multi-volume archive, and starts in the middle of a file; "
      "extract all volumes with tar, and publish the directory");
}

Status VisitPaxHeaders(std::string_view header_bytes,
                       absl::FunctionRef<Status(bool is_global, std::string_view body)> visit) {
  while (header_bytes.size() >= kTarBlockBytes) {
    const char type = header_bytes[kTypeOffset];
    if (type == kContinuationType) return MakeContinuationError();
    if (kExtensionTypes.find(type) == std::string_view::npos) break;
    const uint64_t size = ReadSize(header_bytes);
    if (type == 'g' || type == 'x' || type == 'X')
      ZENITH_RETURN_IF_ERROR(visit(type == 'g', header_bytes.substr(kTarBlockBytes, size)));
    const uint64_t block_count = 1 + (size + kTarBlockBytes - 1) / kTarBlockBytes;
    header_bytes.remove_prefix(std::min(header_bytes.size(), block_count * kTarBlockBytes));
  }
  return OkStatus();
}

// Other records are dropped, so that the work for each member is bounded.
bool IsRelevant(const std::string& keyword) {
  constexpr auto kKeywords = std::to_array<std::string_view>(
      {"GNU.volume.filename", "gid", "linkpath", "mtime", "path", "size", "uid"});
  return std::ranges::count(kKeywords, keyword) != 0;
}

Status ApplyRecord(const std::string& keyword, const std::string& value, Entry& entry) {
  if (keyword == "GNU.volume.filename") return MakeContinuationError();
  if (keyword == "mtime") {
    ZENITH_ASSIGN_OR_RETURN(entry.mtime, ParsePaxTime(value));
  } else if (keyword == "uid" || keyword == "gid") {
    const std::optional<uint64_t> id = ParseUint64(value);
    if (!id || *id > UINT32_MAX) {
      return InvalidArgumentError("the global {} {} is out of range", keyword, Quote(value));
    }
    (keyword == "uid" ? entry.uid : entry.gid) = *id;
  } else {
    return InvalidArgumentError("a global pax header sets the {} of all members", keyword);
  }
  return OkStatus();
}

}  // namespace

StatusOr<Timestamp> ParsePaxTime(const std::string& value) {
  absl::Duration since_epoch;
  if (!absl::ParseDuration(value + "s", &since_epoch)) {
    return InvalidArgumentError("{} is not a decimal number", Quote(value));
  }
  const timespec time = absl::ToTimespec(absl::UnixEpoch() + since_epoch);
  return Timestamp{time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

Status DecodeAttributeNames(std::string_view header_bytes, ExtendedAttributes& attributes) {
  const auto has_escape = [](const auto& item) {
    return item.first.find('%') != std::string::npos;
  };
  if (std::ranges::none_of(attributes, has_escape)) return OkStatus();
  Records records;
  ZENITH_RETURN_IF_ERROR(VisitPaxHeaders(header_bytes, [&](bool is_global, std::string_view body) {
    return is_global ? OkStatus() : ParseRecords(body, records);
  }));
  constexpr std::string_view kPrefix = "SCHILY.xattr.";
  ExtendedAttributes decoded;
  for (const auto& [keyword, value] : records) {
    if (!keyword.starts_with(kPrefix)) continue;
    const std::string name = keyword.substr(kPrefix.size());
    attributes.erase(name);
    // bsdtar escapes more characters than GNU tar, and writes each attribute twice.
    decoded.emplace(records.contains("LIBARCHIVE.xattr." + name)
                        ? PercentDecode(name).value_or(name)
                        : absl::StrReplaceAll(name, {{"%3D", "="}, {"%25", "%"}}),
                    value);
  }
  decoded.merge(attributes);
  attributes = std::move(decoded);
  return OkStatus();
}

Status GlobalPaxRecords::ApplyToMember(std::string_view header_bytes, Entry& entry) {
  Records own_records;
  ZENITH_RETURN_IF_ERROR(VisitPaxHeaders(header_bytes, [&](bool is_global, std::string_view body) {
    if (is_global) return ParseRecords(body, values_by_keyword_);
    return values_by_keyword_.empty() ? OkStatus() : ParseRecords(body, own_records);
  }));
  // An empty value deletes a record.
  std::erase_if(values_by_keyword_, [](const auto& record) {
    return record.second.empty() || !IsRelevant(record.first);
  });
  for (const auto& [keyword, value] : values_by_keyword_) {
    if (!own_records.contains(keyword)) ZENITH_RETURN_IF_ERROR(ApplyRecord(keyword, value, entry));
  }
  return OkStatus();
}

}  // namespace zenith
