// zenith-launcher pins a job of an ordinary user without a user namespace; see launcher_protocol.h.
//
// It is set-user-ID root and statically linked. Before it reads any input, it returns to the
// caller's user ID and keeps only CAP_SYS_ADMIN, so it resolves paths with the caller's
// permissions. It reads no file outside /proc/self, and no reply of the mount daemon.

#include <linux/capability.h>
#include <sched.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "pin/launcher_protocol.h"
#include "pin/mount_calls.h"
#include "pin/revision_mount.h"

namespace zenith {
namespace {

constexpr int kFirstPinIndex = 4;
constexpr size_t kMaxPinCount = 1024;

[[noreturn]] void ExitWithError(const std::string& message, int exit_code = EXIT_FAILURE) {
  std::fprintf(stderr, "zenith run: %s\n", message.c_str());
  _exit(exit_code);
}

void CheckCall(long result, const char* operation) {
  if (result < 0) ExitWithError(DescribeErrno(operation));
}

// Sets the permitted and effective capabilities to `mask`. The inheritable ones are the caller's.
void SetCapabilities(uint32_t mask) {
  __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets = {};
  CheckCall(syscall(SYS_capget, &header, sets.data()), "get the launcher's capabilities");
  sets[0].permitted = sets[0].effective = mask;
  sets[1].permitted = sets[1].effective = 0;
  CheckCall(syscall(SYS_capset, &header, sets.data()), "set the launcher's capabilities");
}

uint64_t ParseNumber(std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end())
    ExitWithError("launcher argument '" + std::string(text) + "' is not a number");
  return number;
}

[[noreturn]] void LaunchJob(int argument_count, char** arguments) {
  // The kernel ignores the set-user-ID bit in a process that an ordinary user traces.
  const bool is_privileged = geteuid() == 0;
  CheckCall(prctl(PR_SET_KEEPCAPS, 1), "keep capabilities");
  CheckCall(setresuid(getuid(), getuid(), getuid()), "set the user ID");
  SetCapabilities(is_privileged ? 1U << CAP_SYS_ADMIN : 0);

  Pins pins;
  int index = kFirstPinIndex;
  const bool covers_all_mounts =
      index < argument_count && std::strcmp(arguments[index], "--all") == 0;
  if (covers_all_mounts) ++index;
  for (; index + 1 < argument_count && std::strcmp(arguments[index], "--") != 0; index += 2)
    pins[arguments[index]] = ParseNumber(arguments[index + 1]);
  if (index + 1 >= argument_count) ExitWithError("the launcher got no command; use `zenith run`");
  if (pins.size() > kMaxPinCount)
    ExitWithError("cannot pin more than " + std::to_string(kMaxPinCount) + " mounts");

  std::optional<std::string> error;
  if (is_privileged) {
    CheckCall(unshare(CLONE_NEWNS), "create a mount namespace");
  } else {
    error = EnterUserNamespace();
  }
  if (!error) error = MountRevisions(pins, {.covers_all_mounts = covers_all_mounts});
  SetCapabilities(0);
  if (error) ExitWithError(*error);

  rlimit stack_limit = {};
  CheckCall(getrlimit(RLIMIT_STACK, &stack_limit), "get the stack limit");
  stack_limit.rlim_cur = ParseNumber(arguments[1]);
  CheckCall(setrlimit(RLIMIT_STACK, &stack_limit), "set the stack limit");
  CheckCall(personality(ParseNumber(arguments[2])), "set the personality");
  CheckCall(prctl(PR_SET_PDEATHSIG, ParseNumber(arguments[3])), "set the parent-death signal");
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (**variable == kEnvironmentPrefix) ++*variable;
  }
  char** const command = arguments + index + 1;
  execvp(command[0], command);
  const int error_number = errno;
  ExitWithError(std::string(command[0]) + ": " + std::strerror(error_number),
                GetExecFailureExitCode(error_number));
}

}  // namespace
}  // namespace zenith

int main(int argc, char** argv) { zenith::LaunchJob(argc, argv); }
