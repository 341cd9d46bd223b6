// Conversions between bytes, numbers and text.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace zenith {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

// Lower-case hexadecimal. DecodeHex accepts nothing else.
std::string EncodeHex(std::string_view bytes);
std::optional<std::string> DecodeHex(std::string_view text);

// Replaces every byte outside [A-Za-z0-9._~/-] with %XX, so the result is safe in a URL path,
// a header or a space-separated record.
std::string PercentEncode(std::string_view bytes);
std::optional<std::string> PercentDecode(std::string_view text);

// Returns `bytes` in double quotes as valid UTF-8, with control characters and invalid sequences
// escaped. Use it for every user-supplied name in a message.
std::string Quote(std::string_view bytes);

// Replaces ASCII control characters with \xNN.
std::string EscapeControlCharacters(std::string_view text);

// Splits at every `separator`, keeping empty fields. The result points into `text`.
std::vector<std::string_view> SplitText(std::string_view text, char separator);

// Parses decimal digits only: no sign, space or overflow.
std::optional<uint64_t> ParseUint64(std::string_view text);

// Parses "4096", "512M", "1.5G" or "100GiB". K, M, G and T are powers of 1024, in either case.
StatusOr<uint64_t> ParseByteSize(std::string_view text);
// Returns text such as "1.5 MiB".
std::string FormatByteSize(uint64_t byte_count);

// Parses "250ms", "10s", "1h30m" or "14d". A bare number is seconds. Refuses negative values.
StatusOr<std::chrono::nanoseconds> ParseDuration(std::string_view text);

// Returns RFC 3339 in UTC, such as "2027-01-07T20:00:00Z".
std::string FormatUnixTime(int64_t unix_seconds);

}  // namespace zenith
