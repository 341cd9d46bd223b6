#include "worker/privilege/credentials.h"

#include <fcntl.h>
#include <grp.h>
#include <linux/capability.h>
#include <pwd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>

#include "base/file_system.h"
#include "base/logging.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr const char* kDaemonUserName = "zenith-mount";
// Distributions and systemd allocate no IDs in this range, and containers with 16-bit IDs map it.
constexpr uid_t kFirstUnallocatedId = 65520;
constexpr uid_t kLastUnallocatedId = 65533;
constexpr uint64_t kMaxCertificateFileBytes = 64 * kMiB;

using CapabilitySets = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

// These two use a mask of the first 32 capabilities.
uint32_t GetCapabilities() {
  __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  CapabilitySets sets = {};
  syscall(SYS_capget, &header, sets.data());
  return sets[0].effective;
}

Status SetCapabilities(uint32_t mask) {
  __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  CapabilitySets sets = {{{.effective = mask, .permitted = mask}}};
  if (syscall(SYS_capset, &header, sets.data()) == 0) return OkStatus();
  return ErrnoError(errno, "drop the capabilities of the mount daemon");
}

// NOLINTBEGIN(concurrency-mt-unsafe): the process has one thread.
// The HTTP client loads the file at its first TLS connection, and reports an unreadable one then.
void CopyCertificatesToMemory() {
  const char* path = std::getenv("SSL_CERT_FILE");
  if (path == nullptr) return;
  const auto content = ReadFile(GetRealFileSystem(), path, kMaxCertificateFileBytes);
  FileDescriptor copy(memfd_create("zenith-certificates", MFD_CLOEXEC));
  if (content.ok() && write(copy.get(), content->data(), content->size()) == std::ssize(*content))
    setenv("SSL_CERT_FILE", fmt::format("/proc/self/fd/{}", copy.Release()).c_str(), 1);
}

Identity FindSystemIdentity() {
  if (const passwd* user = getpwnam(kDaemonUserName)) return {user->pw_uid, user->pw_gid};
  uid_t id = kFirstUnallocatedId;
  while (id < kLastUnallocatedId && (getpwuid(id) != nullptr || getgrgid(id) != nullptr)) ++id;
  return {id, id};
}
// NOLINTEND(concurrency-mt-unsafe)

Status ChangeIdentity(const Identity& identity) {
  const auto [user_id, group_id] = identity;
  if (user_id == geteuid()) return OkStatus();
  // Without CAP_KILL, the supervisor could not replace a daemon of another user.
  constexpr uint32_t kRequiredCapabilities = 1U << CAP_SETUID | 1U << CAP_SETGID | 1U << CAP_KILL;
  if ((GetCapabilities() & kRequiredCapabilities) != kRequiredCapabilities) {
    LogWarning("the mount daemon keeps user ID 0: root lacks CAP_SETUID, CAP_SETGID or CAP_KILL");
    return OkStatus();
  }
  // A user namespace may forbid setgroups.
  if (setgroups(0, nullptr) != 0 && errno != EPERM)
    return ErrnoError(errno, "drop the supplementary groups of the mount daemon");
  prctl(PR_SET_KEEPCAPS, 1L);
  if (setresgid(group_id, group_id, group_id) == 0 && setresuid(user_id, user_id, user_id) == 0)
    return OkStatus();
  if (errno != EINVAL) return ErrnoError(errno, "change the user of the mount daemon");
  LogInfo("the mount daemon keeps user ID 0: the user namespace does not map {}", user_id);
  return OkStatus();
}

// A process can insert input into its controlling terminal, which may be that of root's shell.
void LeaveControllingTerminal() {
  const FileDescriptor terminal(open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (terminal.is_valid()) ioctl(terminal.get(), TIOCNOTTY);
}

}  // namespace

Identity GetMountOwner() {
  static const Identity kOwner = {geteuid(), getegid()};
  return kOwner;
}

Identity FindDaemonIdentity() { return geteuid() == 0 ? FindSystemIdentity() : GetMountOwner(); }

Status DropAdminCapability() { return SetCapabilities(GetCapabilities() & ~(1U << CAP_SYS_ADMIN)); }

Status DropPrivileges(const PrivilegeOptions& options) {
  const bool is_root = GetMountOwner().user_id == 0;
  const uint32_t kept_capabilities =
      options.may_bind_privileged_ports ? GetCapabilities() & 1U << CAP_NET_BIND_SERVICE : 0;
  CopyCertificatesToMemory();
  LeaveControllingTerminal();
  ZENITH_RETURN_IF_ERROR(ChangeIdentity(options.identity));
  ZENITH_RETURN_IF_ERROR(SetCapabilities(kept_capabilities));
  // The daemons of all mounts have the same user, and must not trace each other.
  if (is_root) prctl(PR_SET_DUMPABLE, 0L);
  if (prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) != 0) return ErrnoError(errno, "set no_new_privs");
  return OkStatus();
}

}  // namespace zenith
