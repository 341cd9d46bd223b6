// Derives the mode of a source entry whose POSIX access ACL is dropped.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace zenith {

inline constexpr char kAccessAclAttribute[] = "system.posix_acl_access";

struct AclEntry {
  enum class Type : uint8_t { kOwningGroup, kNamedUser, kNamedGroup };

  friend bool operator==(const AclEntry&, const AclEntry&) = default;

  Type type;
  uint32_t permissions;  // As the lowest three bits of a mode.
  uint32_t id = 0;       // Of a named user or group.
};

// Parses a value of kAccessAclAttribute, and omits the entries that the mode already holds.
std::vector<AclEntry> ParseAclAttribute(std::string_view value);

// Returns `mode`, an st_mode whose group bits are the mask of `acl`, with only the permissions that
// the owning group has. If `acl` denies a named user or group reading, also clears the bits that
// would apply to them without it.
uint32_t RestrictModeToAcl(uint32_t mode, std::span<const AclEntry> acl);

}  // namespace zenith
