#include "base/text.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <bit>
#include <charconv>

namespace zenith {
namespace {

int DecodeHexDigit(char digit) {
  if (digit >= '0' && digit <= '9') return digit - '0';
  if (digit >= 'a' && digit <= 'f') return digit - 'a' + 10;
  return -1;
}

std::string EscapeByte(char byte) { return fmt::format("\\x{:02x}", static_cast<uint8_t>(byte)); }

// Returns the length of the UTF-8 sequence that starts `bytes`; 0 if it is invalid or a control
// character.
size_t GetPrintableCharacterLength(std::string_view bytes) {
  const auto first = static_cast<uint8_t>(bytes.front());
  if (first < 0x80) return absl::ascii_iscntrl(first) ? 0 : 1;
  const size_t length = std::countl_one(first);
  if (length < 2 || length > 4 || length > bytes.size()) return 0;
  uint32_t code_point = first & (0x7f >> length);
  for (const char byte : bytes.substr(1, length - 1)) {
    if ((byte & 0xc0) != 0x80) return 0;
    code_point = code_point << 6 | (byte & 0x3f);
  }
  constexpr uint32_t kMinCodePoints[] = {0xa0, 0x800, 0x10000};
  const bool is_surrogate = code_point >= 0xd800 && code_point < 0xe000;
  return code_point >= kMinCodePoints[length - 2] && code_point <= 0x10ffff && !is_surrogate
             ? length
             : 0;
}

// Removes a leading non-negative decimal number from `text` and returns it.
std::optional<double> ConsumeNumber(std::string_view& text) {
  if (text.empty() || !absl::ascii_isdigit(text.front())) return std::nullopt;
  double number = 0;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (error != std::errc()) return std::nullopt;
  text.remove_prefix(end - text.begin());
  return number;
}

}  // namespace

std::string EncodeHex(std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text(bytes.size() * 2, '\0');
  for (size_t i = 0; i < bytes.size(); ++i) {
    const auto byte = static_cast<uint8_t>(bytes[i]);
    text[2 * i] = kDigits[byte >> 4];
    text[2 * i + 1] = kDigits[byte & 15];
  }
  return text;
}

std::optional<std::string> DecodeHex(std::string_view text) {
  if (text.size() % 2 != 0) return std::nullopt;
  std::string bytes(text.size() / 2, '\0');
  for (size_t i = 0; i < bytes.size(); ++i) {
    const int high = DecodeHexDigit(text[2 * i]);
    const int low = DecodeHexDigit(text[2 * i + 1]);
    if (high < 0 || low < 0) return std::nullopt;
    bytes[i] = static_cast<char>(high * 16 + low);
  }
  return bytes;
}

std::string PercentEncode(std::string_view bytes) {
  std::string text;
  for (const char byte : bytes) {
    if (absl::ascii_isalnum(byte) || std::string_view("._~/-").find(byte) != std::string::npos) {
      text += byte;
    } else {
      text += fmt::format("%{:02X}", static_cast<uint8_t>(byte));
    }
  }
  return text;
}

std::optional<std::string> PercentDecode(std::string_view text) {
  std::string bytes;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] != '%') {
      bytes += text[i];
      continue;
    }
    const auto byte = DecodeHex(absl::AsciiStrToLower(std::string(text.substr(i + 1, 2))));
    if (!byte || byte->empty()) return std::nullopt;
    bytes += *byte;
    i += 2;
  }
  return bytes;
}

// Not fmt's "{:?}": version 9 aborts on some invalid UTF-8.
std::string Quote(std::string_view bytes) {
  std::string text = "\"";
  while (!bytes.empty()) {
    const size_t length = GetPrintableCharacterLength(bytes);
    if (bytes.front() == '"' || bytes.front() == '\\') text += '\\';
    text += length > 0 ? std::string(bytes.substr(0, length)) : EscapeByte(bytes.front());
    bytes.remove_prefix(std::max<size_t>(length, 1));
  }
  return text + '"';
}

std::string EscapeControlCharacters(std::string_view text) {
  std::string escaped;
  for (const char byte : text) {
    if (absl::ascii_iscntrl(byte)) {
      escaped += EscapeByte(byte);
    } else {
      escaped += byte;
    }
  }
  return escaped;
}

std::vector<std::string_view> SplitText(std::string_view text, char separator) {
  std::vector<std::string_view> fields;
  for (size_t end = 0; (end = text.find(separator)) != std::string_view::npos;) {
    fields.push_back(text.substr(0, end));
    text.remove_prefix(end + 1);
  }
  fields.push_back(text);
  return fields;
}

std::optional<uint64_t> ParseUint64(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

StatusOr<uint64_t> ParseByteSize(std::string_view text) {
  std::string_view rest = text;
  if (const std::optional<double> number = ConsumeNumber(rest)) {
    std::string unit = absl::AsciiStrToUpper(absl::StripAsciiWhitespace(std::string(rest)));
    double size = *number;
    if (unit.empty() || unit == "B") unit = "";
    for (const std::string prefix : {"", "K", "M", "G", "T"}) {
      const bool matches =
          unit == prefix || (!prefix.empty() && (unit == prefix + "B" || unit == prefix + "IB"));
      if (matches && size < 0x1p63) return static_cast<uint64_t>(size);
      size *= 1024;
    }
  }
  return InvalidArgumentError("invalid size {}: expected a value such as 512M or 100G",
                              Quote(text));
}

std::string FormatByteSize(uint64_t byte_count) {
  if (byte_count < kKiB) return fmt::format("{} B", byte_count);
  auto size = static_cast<double>(byte_count) / 1024;
  std::string_view prefixes = "KMGTPE";
  for (; size >= 1024; size /= 1024) prefixes.remove_prefix(1);
  return fmt::format("{:.1f} {}iB", size, prefixes.front());
}

StatusOr<std::chrono::nanoseconds> ParseDuration(std::string_view text) {
  std::string_view unit = text;
  const std::optional<double> number = ConsumeNumber(unit);
  absl::Duration duration = absl::InfiniteDuration();
  if (number && unit.empty()) {
    duration = absl::Seconds(*number);
  } else if (number && unit == "d") {
    duration = absl::Hours(24 * *number);
  } else if (number && !absl::ParseDuration(std::string(text), &duration)) {
    duration = absl::InfiniteDuration();
  }
  if (duration > absl::Hours(24 * 365 * 100)) {
    return InvalidArgumentError(
        "invalid duration {}: expected a value such as 250ms, 10s, 2h or 14d, up to 100 years",
        Quote(text));
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string FormatUnixTime(int64_t unix_seconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(unix_seconds),
                          absl::UTCTimeZone());
}

}  // namespace zenith
