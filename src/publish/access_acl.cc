#include "publish/access_acl.h"

#include <endian.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>

#include <cstring>

namespace zenith {

std::vector<AclEntry> ParseAclAttribute(std::string_view value) {
  std::vector<AclEntry> acl;
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= value.size();
       offset += sizeof(entry)) {
    std::memcpy(&entry, &value[offset], sizeof(entry));
    const uint16_t tag = le16toh(entry.e_tag);
    const uint32_t permissions = le16toh(entry.e_perm);
    const uint32_t id = le32toh(entry.e_id);
    if (tag == ACL_GROUP_OBJ) acl.push_back({AclEntry::Type::kOwningGroup, permissions});
    if (tag == ACL_USER) acl.push_back({AclEntry::Type::kNamedUser, permissions, id});
    if (tag == ACL_GROUP) acl.push_back({AclEntry::Type::kNamedGroup, permissions, id});
  }
  return acl;
}

uint32_t RestrictModeToAcl(uint32_t mode, std::span<const AclEntry> acl) {
  constexpr int kGroupShift = 3;
  const uint32_t mask = (mode & S_IRWXG) >> kGroupShift;
  if (mask == 0) return mode;  // Linux then ignores the ACL.
  const uint32_t read_bits = S_ISDIR(mode) ? S_IROTH | S_IXOTH : S_IROTH;
  for (const AclEntry& entry : acl) {
    const uint32_t denied_bits = S_IRWXO & ~(entry.permissions & mask);
    if (entry.type == AclEntry::Type::kOwningGroup) {
      mode &= ~(denied_bits << kGroupShift);
      continue;
    }
    if ((mode & denied_bits & read_bits) != 0) mode &= ~S_IRWXO;
    // A named user may be a member of the owning group.
    if (entry.type == AclEntry::Type::kNamedUser &&
        ((mode >> kGroupShift) & denied_bits & read_bits) != 0) {
      mode &= ~S_IRWXG;
    }
  }
  return mode;
}

}  // namespace zenith
