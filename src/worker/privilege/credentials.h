// The user, groups and capabilities of the mount daemon.
#pragma once

#include <sys/types.h>

#include "base/status.h"

namespace zenith {

struct Identity {
  uid_t user_id = 0;
  gid_t group_id = 0;
};

// Returns the effective IDs that the process had before DropPrivileges. Thread-safe.
Identity GetMountOwner();

// Returns the IDs for the daemon of a mount. For root's, they are those of the user "zenith-mount",
// or else IDs that belong to no user or group: "nobody" would let other services kill the daemon.
// May wait for a directory service.
Identity FindDaemonIdentity();

struct PrivilegeOptions {
  Identity identity;
  bool may_bind_privileged_ports = false;  // Keeps CAP_NET_BIND_SERVICE.
};

// Irreversibly changes to `options.identity`, drops the capabilities and sets no_new_privs. The IDs
// stay if they cannot change, as in a user namespace that maps only root. The file that
// SSL_CERT_FILE names stays readable. The process must have one thread.
Status DropPrivileges(const PrivilegeOptions& options);

// Irreversibly drops CAP_SYS_ADMIN, and keeps what a later DropPrivileges needs.
Status DropAdminCapability();

}  // namespace zenith
