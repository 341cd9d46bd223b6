#include "http/headers.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "base/text.h"

namespace zenith {
namespace {

absl::string_view ToAbsl(std::string_view text) { return {text.data(), text.size()}; }

bool EqualsIgnoreCase(std::string_view left, std::string_view right) {
  return left.size() == right.size() && absl::EqualsIgnoreCase(ToAbsl(left), ToAbsl(right));
}

std::string_view TrimSpaces(std::string_view text) {
  const absl::string_view trimmed = absl::StripAsciiWhitespace(ToAbsl(text));
  return {trimmed.data(), trimmed.size()};
}

}  // namespace

void HttpHeaders::Add(std::string_view name, std::string_view value) {
  if (fields_.empty()) fields_.reserve(8);
  std::string& stored = fields_.emplace_back(name, value).second;
  std::replace_if(stored.begin(), stored.end(), absl::ascii_iscntrl, ' ');
}

void HttpHeaders::Set(std::string_view name, std::string_view value) {
  std::erase_if(fields_,
                [name](const Field& field) { return EqualsIgnoreCase(field.first, name); });
  Add(name, value);
}

std::optional<std::string_view> HttpHeaders::Get(std::string_view name) const {
  for (const auto& [field_name, value] : fields_) {
    if (EqualsIgnoreCase(field_name, name)) return value;
  }
  return std::nullopt;
}

std::optional<uint64_t> HttpHeaders::GetNumber(std::string_view name) const {
  return ParseUint64(Get(name).value_or(""));
}

std::optional<std::string_view> HttpHeaders::GetCacheDirective(std::string_view directive) const {
  for (const auto& [name, value] : fields_) {
    if (!EqualsIgnoreCase(name, "Cache-Control")) continue;
    if (auto argument = FindListParameter(value, ',', directive)) return argument;
  }
  return std::nullopt;
}

std::optional<std::string_view> FindListParameter(std::string_view list, char separator,
                                                  std::string_view name) {
  while (!list.empty()) {
    const std::string_view item = list.substr(0, list.find(separator));
    list.remove_prefix(std::min(list.size(), item.size() + 1));
    const std::string_view item_name = item.substr(0, item.find('='));
    if (EqualsIgnoreCase(TrimSpaces(item_name), name)) {
      return TrimSpaces(item.substr(std::min(item.size(), item_name.size() + 1)));
    }
  }
  return std::nullopt;
}

std::optional<ByteRange> ParseRangeHeader(std::string_view value, uint64_t body_size) {
  constexpr std::string_view kUnit = "bytes=";
  if (!EqualsIgnoreCase(value.substr(0, kUnit.size()), kUnit)) return std::nullopt;
  value.remove_prefix(kUnit.size());
  const size_t dash_index = value.find('-');
  if (dash_index == std::string_view::npos) return std::nullopt;
  const std::string_view last_text = value.substr(dash_index + 1);
  const std::optional<uint64_t> last = last_text.empty() ? UINT64_MAX : ParseUint64(last_text);
  if (!last) return std::nullopt;
  if (dash_index == 0 && !last_text.empty()) {  // "-N" is the last N bytes.
    const uint64_t size = std::min(*last, body_size);
    return ByteRange{body_size - size, size};
  }
  const std::optional<uint64_t> first = ParseUint64(value.substr(0, dash_index));
  if (!first || *first > *last) return std::nullopt;
  if (*first >= body_size) return ByteRange{};
  return ByteRange{*first, std::min(*last, body_size - 1) - *first + 1};
}

}  // namespace zenith
