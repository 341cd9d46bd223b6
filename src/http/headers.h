// Header fields and byte ranges, shared by the HTTP server and client.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/byte_range.h"

namespace zenith {

// An ordered list of header fields. Names are compared without case. Not thread-safe.
class HttpHeaders {
 public:
  using Field = std::pair<std::string, std::string>;

  // Appends a field. Control characters in `value` become spaces, so it cannot end the header.
  void Add(std::string_view name, std::string_view value);

  // Replaces every field called `name`.
  void Set(std::string_view name, std::string_view value);

  // Returns the first value of `name`, valid until the next change.
  std::optional<std::string_view> Get(std::string_view name) const;

  bool Contains(std::string_view name) const { return Get(name).has_value(); }

  // Returns the value of `name` if it is a decimal number.
  std::optional<uint64_t> GetNumber(std::string_view name) const;

  // Returns the argument of a Cache-Control directive, which is empty for one such as "no-cache".
  std::optional<std::string_view> GetCacheDirective(std::string_view directive) const;

  const std::vector<Field>& fields() const { return fields_; }

 private:
  std::vector<Field> fields_;
};

// Interprets the value of a Range header for a body of `body_size` bytes. Returns std::nullopt if
// the header is to be ignored (malformed, or several ranges), and an empty range if it cannot be
// satisfied.
std::optional<ByteRange> ParseRangeHeader(std::string_view value, uint64_t body_size);

// Returns the value of `name` in a list such as "a=1, b" or "a=1&b=2", or "" if it has none.
std::optional<std::string_view> FindListParameter(std::string_view list, char separator,
                                                  std::string_view name);

}  // namespace zenith
