// What an entry can have since format version 2.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace zenith {

// The first version of the repository format with an EntryMetadata, and the newest one.
inline constexpr uint64_t kMetadataFormatVersion = 2;
inline constexpr uint64_t kNewestFormatVersion = 2;

inline constexpr std::string_view kUserAttributePrefix = "user.";
inline constexpr size_t kMaxAttributeNameBytes = 255;
// Of one entry's names and values, counting a NUL after each name.
inline constexpr size_t kMaxAttributeBytes = 65536;

// Values by name.
using ExtendedAttributes = std::map<std::string, std::string, std::less<>>;

// Entries are names of one file if they have the same anchor directory, `id`, attributes and
// content. The anchor is relative, so that a copy of it has its own links.
struct HardLink {
  friend bool operator==(const HardLink&, const HardLink&) = default;

  uint32_t anchor_distance = 0;  // 0 is the entry's directory, 1 the parent of that, and so on.
  uint32_t name_count = 2;       // At least 2.
  uint64_t id = 0;
};

struct EntryMetadata {
  friend bool operator==(const EntryMetadata&, const EntryMetadata&) = default;

  std::optional<HardLink> hard_link;  // Not for a directory.
  ExtendedAttributes attributes;
};

// True if a repository can hold the extended attribute `name`.
inline bool IsUserAttribute(std::string_view name) {
  return name.starts_with(kUserAttributePrefix) && name.size() > kUserAttributePrefix.size() &&
         name.size() <= kMaxAttributeNameBytes;
}

// Returns the size that kMaxAttributeBytes limits.
inline uint64_t CountAttributeBytes(const ExtendedAttributes& attributes) {
  uint64_t byte_count = 0;
  for (const auto& [name, value] : attributes) byte_count += name.size() + 1 + value.size();
  return byte_count;
}

// Returns the names as listxattr(2) does.
inline std::string FormatAttributeNames(const ExtendedAttributes& attributes) {
  std::string names;
  for (const auto& [name, value] : attributes) names.append(name).push_back('\0');
  return names;
}

}  // namespace zenith
