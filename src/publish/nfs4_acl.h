// Derives the mode of a source entry whose NFSv4 ACL is dropped.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace zenith {

inline constexpr char kNfs4AclAttribute[] = "system.nfs4_acl";

// An entry that allows or denies access to its own file, and is not only inherited.
struct Nfs4AclEntry {
  enum class Principal : uint8_t { kOwner, kOwningGroup, kEveryone, kNamed };

  Principal principal;
  bool is_denial;
  uint32_t permissions;  // As the lowest three bits of a mode.
};

// Parses a value of kNfs4AclAttribute, which has the XDR encoding of RFC 7530.
StatusOr<std::vector<Nfs4AclEntry>> ParseNfs4AclAttribute(std::string_view value);

// Returns the st_mode `mode` with only the permissions that `acl` grants the owning group and other
// users. If it denies a named user or group reading, only the owner keeps any. An empty `acl`
// changes nothing.
uint32_t RestrictModeToNfs4Acl(uint32_t mode, std::span<const Nfs4AclEntry> acl);

}  // namespace zenith
