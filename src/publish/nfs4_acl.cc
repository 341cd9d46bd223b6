#include "publish/nfs4_acl.h"

#include <endian.h>
#include <sys/stat.h>

#include <cstring>

namespace zenith {
namespace {

using enum Nfs4AclEntry::Principal;

// RFC 7530, section 6.2.1.
constexpr uint32_t kDenyType = 1;
constexpr uint32_t kInheritOnlyFlag = 0x8;
constexpr uint32_t kReadMask = 0x1;
constexpr uint32_t kWriteMask = 0x2;
constexpr uint32_t kExecuteMask = 0x20;

StatusOr<std::string_view> ConsumeXdrBytes(std::string_view& input, uint64_t size) {
  const uint64_t padded_size = (size + 3) / 4 * 4;
  if (input.size() < padded_size) return InvalidArgumentError("its NFSv4 ACL is truncated");
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(padded_size);
  return bytes;
}

StatusOr<uint32_t> ConsumeXdrInteger(std::string_view& input) {
  uint32_t value = 0;
  ZENITH_ASSIGN_OR_RETURN(const std::string_view bytes, ConsumeXdrBytes(input, sizeof(value)));
  std::memcpy(&value, bytes.data(), sizeof(value));
  return be32toh(value);
}

Nfs4AclEntry::Principal ParsePrincipal(std::string_view name) {
  if (name == "OWNER@") return kOwner;
  if (name == "GROUP@") return kOwningGroup;
  return name == "EVERYONE@" ? kEveryone : kNamed;
}

// The first entry that applies to a user and names a permission decides it.
uint32_t GetGrantedPermissions(std::span<const Nfs4AclEntry> acl,
                               Nfs4AclEntry::Principal principal) {
  uint32_t granted_bits = 0;
  uint32_t denied_bits = 0;
  for (const Nfs4AclEntry& entry : acl) {
    if (entry.principal != principal && entry.principal != kEveryone) continue;
    if (entry.is_denial) denied_bits |= entry.permissions;
    granted_bits |= entry.permissions & ~denied_bits;
  }
  return granted_bits;
}

}  // namespace

StatusOr<std::vector<Nfs4AclEntry>> ParseNfs4AclAttribute(std::string_view value) {
  std::vector<Nfs4AclEntry> acl;
  ZENITH_ASSIGN_OR_RETURN(const uint32_t entry_count, ConsumeXdrInteger(value));
  for (uint32_t index = 0; index < entry_count; ++index) {
    ZENITH_ASSIGN_OR_RETURN(const uint32_t type, ConsumeXdrInteger(value));
    ZENITH_ASSIGN_OR_RETURN(const uint32_t flags, ConsumeXdrInteger(value));
    ZENITH_ASSIGN_OR_RETURN(const uint32_t mask, ConsumeXdrInteger(value));
    ZENITH_ASSIGN_OR_RETURN(const uint32_t name_size, ConsumeXdrInteger(value));
    ZENITH_ASSIGN_OR_RETURN(const std::string_view name, ConsumeXdrBytes(value, name_size));
    if (type > kDenyType || (flags & kInheritOnlyFlag) != 0) continue;
    const uint32_t permissions = ((mask & kReadMask) != 0 ? S_IROTH : 0) |
                                 ((mask & kWriteMask) != 0 ? S_IWOTH : 0) |
                                 ((mask & kExecuteMask) != 0 ? S_IXOTH : 0);
    acl.push_back({ParsePrincipal(name), type == kDenyType, permissions});
  }
  return acl;
}

uint32_t RestrictModeToNfs4Acl(uint32_t mode, std::span<const Nfs4AclEntry> acl) {
  constexpr int kGroupShift = 3;
  if (acl.empty()) return mode;
  const uint32_t owner_mode = mode & ~(S_IRWXG | S_IRWXO);
  const uint32_t granted_bits = mode & (GetGrantedPermissions(acl, kOwningGroup) << kGroupShift |
                                        GetGrantedPermissions(acl, kEveryone));
  const uint32_t read_bits = S_ISDIR(mode) ? S_IROTH | S_IXOTH : S_IROTH;
  for (const Nfs4AclEntry& entry : acl) {
    if (entry.principal == kNamed && entry.is_denial && (entry.permissions & read_bits) != 0) {
      return owner_mode;
    }
  }
  return owner_mode | granted_bits;
}

}  // namespace zenith
