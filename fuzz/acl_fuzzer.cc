// The ACLs that a publish reads from extended attributes. No ACL may widen a mode.
#include <sys/stat.h>

#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <string_view>

#include "publish/access_acl.h"
#include "publish/nfs4_acl.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr uint32_t kMode = S_IFDIR | 0755;
  const std::string_view value(reinterpret_cast<const char*>(data), size);
  uint32_t mode = zenith::RestrictModeToAcl(kMode, zenith::ParseAclAttribute(value));
  if (const auto acl = zenith::ParseNfs4AclAttribute(value); acl.ok()) {
    mode |= zenith::RestrictModeToNfs4Acl(kMode, *acl);
  }
  if ((mode & ~kMode) != 0) std::abort();
  return 0;
}
