// The envelope of the files in which servers keep their state about traces.
#pragma once

#include <string>
#include <string_view>

#include "base/file_system.h"
#include "base/logging.h"
#include "base/text.h"

namespace zenith {

// Returns `magic`, which includes a format version, the SHA-256 of `content`, and `content`.
std::string EncodeStateFile(std::string_view magic, std::string_view content);

// Returns the content, or kDataLoss.
StatusOr<std::string_view> DecodeStateFile(std::string_view magic, std::string_view bytes);

// Returns what `decode` makes of the file, or else an empty value. Logs why, unless it is absent.
template <typename Value>
Value LoadStateFile(FileSystem& file_system, const std::string& path,
                    StatusOr<Value> (*decode)(std::string_view)) {
  const StatusOr<std::string> bytes = ReadFile(file_system, path, 256 * kMiB);
  StatusOr<Value> value = bytes.ok() ? decode(*bytes) : bytes.status();
  if (value.ok()) return *std::move(value);
  if (!absl::IsNotFound(value.status())) LogWarning("ignoring {}: {}", Quote(path), value.status());
  return {};
}

}  // namespace zenith
