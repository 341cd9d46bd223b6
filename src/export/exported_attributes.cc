#include "export/exported_attributes.h"

#include "publish/access_acl.h"
#include "publish/file_attributes.h"

namespace zenith {
namespace {

constexpr char kDefaultAclAttribute[] = "system.posix_acl_default";
constexpr char kCapabilityAttribute[] = "security.capability";

}  // namespace

ExportedAttributes::ExportedAttributes(const std::string& parent_directory)
    : inherited_acl_(ReadAttribute({parent_directory + "/."}, kDefaultAclAttribute).value_or("")) {}

bool ExportedAttributes::MatchEntry(const std::string& path, const Entry& entry) const {
  const std::optional<LocalAttributes> local = ReadLocalAttributes({path});
  if (!local || local->user_attributes != entry.GetMetadata().attributes) return false;
  if (!local->has_other_attributes) return true;
  const auto is_absent_or_inherited = [&](const char* name) {
    const std::optional<std::string> acl = ReadAttribute({path}, name);
    return !acl || ParseAclAttribute(*acl) == ParseAclAttribute(inherited_acl_);
  };
  // A file system such as Lustre lists attributes of its own for every entry.
  return !ReadAttribute({path}, kCapabilityAttribute) &&
         is_absent_or_inherited(kAccessAclAttribute) &&
         is_absent_or_inherited(kDefaultAclAttribute);
}

}  // namespace zenith
